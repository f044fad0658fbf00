# A folder is bound to its machine

## The problem

Images of whole disks on both sides of a cut gave [two results for one run](bugs/copies-of-a-folder.md). We had said that no fix is possible, since each side holds the same bytes and hears the same frames as in a history in which it must commit.
A review saw what that assumes: a station knows only its disk and its air. Two sides of a cut need two machines, and a machine has a serial.

## The options

| Option | Verdict |
|---|---|
| `/etc/machine-id` | An image carries it |
| Mix the serial into the folder's `home`, so that an image is a copy | A copy votes again once it has caught up, and a relay has no store to note that in |
| Name the hardware in the roster | It would cover a folder that has never started too. But the operator would have to collect every serial before `provision`, and each change of a board would be an epoch |
| Start on another machine, but never vote | The image would still claim the row, and lead the same rounds as its original |
| **Note the serials beside the identity at the first start, and start nowhere else** | Chosen. It is checked before the role matters, so it holds for relays too |

## Which serials

No one source will do. Only root can read a PC's `product_uuid`, and the shipped unit is not root. Docker hides the device tree, and gives a container a made-up address. Some makers give every board the same UUID.

So the folder notes each kind that it can read, and any kind that differs refuses the start. Disks count only where nothing else can be compared, so a new card in the same rover needs no step. USB devices and locally administered addresses are left out, since they move, or repeat. So is a virtual disk's `serial`: an independent test by a model showed the test machine bound to the label `overlayblk`.
These paths are tested on a mock of sysfs only: the test machine has no device tree and no DMI.

## A machine with no serial

| Option | Verdict |
|---|---|
| Refuse to start | Containers that work today would stop |
| Go on as before, with a warning | Not safe |
| Never count toward a quorum | A fleet of such machines would never commit |
| **Go by the kernel's boot id: after each boot, count toward no quorum until caught up** | Chosen. No image carries a boot id, and within one boot nothing changes |

If many such rovers boot at once, the next run needs every rover. `QUIET_MESH_SERIAL_FILE` names another source. It is a file, because a value in a unit would be on the image.

## The move

`quiet-mesh bind` is a command, and not an option of `station`, since an option would stay in the unit and on the next image. It changes the folder's `home`, so the rover is a copy until it has caught up: nothing shows whether the card was moved or an old image written.

It first did nothing where the machine looked the same. That test ran it in a shell that lacked the unit's serial, and on a folder of 0.14.0, and it was wrong in both. It is now always a move. The test also showed that a binding which met a full disk was never tried again.

## What stays

In one history a folder's first start is on machine A. In another, an image from before that start has its first start on A, and its original has had one on B, beyond a cut. A holds the same bytes, has the same serials and hears the same frames, and in the first it is owed its vote.
The same holds for an image from before the upgrade, for a `bind` whose old machine runs on, and for two machines with no serial that have both caught up. Only serials in the roster would close the first two.

Two ways to let the fleet notice such an image were weighed later, and neither was built.

| Option | Why not |
|---|---|
| The snapshot lists the voters that have ever saved, and a blank mark under such an id counts for nothing | It needs a snapshot from after the original's first vote on the image's side of the cut. An image that starts before that, or catches up while its original is off, still votes. Each header would grow by a bit for each voter |
| A quorum of blank marks counts for nothing once any entrant shows a commit | It needs no format, but holds only while that entrant is on. Rovers that have committed already stop such a quorum from starting anew |
