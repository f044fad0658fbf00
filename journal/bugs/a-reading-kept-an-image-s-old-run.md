# A reading kept an image's old run, and another tally's total refused a correction

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an image, a lost reading was sent again and replaced a later one | The later one was taken by its clock's run, and saved under the old run that the image was sure of | Others are held against the later of its runs | `nor_if_the_later_one_had_an_image_s_date` |
| With two tallies, a correction was refused as `superseded`, though its tally had never had a total | Its date named a waiting total of the other. Once a later one had followed, that passed for lost | No total is lost if the start that gave the date is still running | `test_another_tally_s_totals_refuse_no_correction` |

**Cost.** None. The second refusal can still come if the rover restarts between the date and the sending. It changes nothing, and says to correct again under a new key.
