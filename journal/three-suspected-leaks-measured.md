# Three suspected leaks, measured

Earlier readers had left three suspicions. [One was real](bugs/unlike-powers-passed-for-rough-ground.md): radios of unlike power made listeners overrate their covers. The other two showed nothing beyond luck.

## A stolen relay on lossy links

A lost row is sent again, so its delay might tell how far it has come. So might the time at which an order's parcel passes. We played `audit thief --thefts 120` on 400 rovers along 20 km.
The build was patched to give every link one loss, and to print the slot in which the thief first heard the parcel. Each figure is how often the thief names the nearer of two, on one side and beyond its stretch.

| Frames lost | Two rovers, in 600 guesses | The same with a rover's keys | Two senders of orders, by the earlier parcel |
|---|---|---|---|
| None | 50.0% | 90.7% | 53.5% |
| 10% | 51.2% | 90.7% | 53.2% |
| 30% | 50.0% | 90.0% | 50.3% |

The last column has all pairs of about 80 orders, so luck moves it by about 4 points. With no loss, parcels from 3.6 km and from 9.6 km were first heard in the same slot.
We stole only the relay at the centre, and pooled no runs.

## Many shut-outs and the mask

On `apertures`, each epoch that shuts hardware out draws a new ground secret. At the worst, posts average its mask away. So we played

    quiet-mesh audit pooled --schedule apertures --stations 200 --meshes 100 --runs 100

as it is, and with `--with tuning.lasting_mask=0 --with tuning.lasting_length=0`. That leaves only the secret's part in where the cuts lie.

| In 300 trials | Chokepoint named | Repeated crash placed | Density, r |
|---|---|---|---|
| Chance | 14% to 15% | 14% | 0 |
| With the lasting mask | 41.7% | 78.3% | 0.55 |
| Without it | 44.3% | 81.0% | 0.57 |

The gain is under 3 points, which luck could give. Rovers with no fence are already exposed under one secret.
