# What names a machine

## The problem

[The first binding](binding-a-folder-to-its-machine.md) let any kind of serial veto all the others, and counted network addresses among them. An independent test against real boards' habits broke that both ways, and a test of the known bugs showed what a machine with no serial costs:

- [An image started on a second board](bugs/an-image-shared-its-address.md), since the address came with the image.
- [A relay never started again](bugs/a-wi-fi-address-locked-a-relay-out.md), since its driver draws an address at each boot.
- [Relays with no serial stopped the fleet](bugs/relays-with-no-serial-waited-for-all.md) at their first power cut.

## Which serial decides

| Option | Verdict |
|---|---|
| Same if any kind agrees | The original card in board B and its image in board A would both start |
| Other if any kind differs | The old rule. One unsteady source locks a sound machine out, whatever the operator gives |
| The best kind that both show decides alone, and addresses go | Cures both finds. But boards that all have one serial, or adaptors that all say `0001`, were told apart only by their addresses, and would now pass for one |
| **That, and a machine that differs in its disk and in anything else is another** | Chosen. Two machines that run at once have two disks, so this needs no trust in the second source. An unsteady address costs one `bind`, and only when the card is changed too |

The order is the operator's file, the board, and the disk. A start that cannot read a kind of serial no longer erases it from the binding.

## A machine with no serial

It was taken for a copy after each boot. That is safe for one relay, and stops a fleet whose relays all reboot. The operator learned of it at the first power cut, in the field.

| Option | Verdict |
|---|---|
| Trust it | Two images then vote as one |
| Refuse every voter with no serial | The walk-through would stop on most virtual machines and containers, the one that runs CI among them |
| Refuse only on a real radio | A rehearsal on the stand-in, on the real boards, would pass, and stall at its first reboot |
| Allow a folder whose files are younger than the boot | That is true of every real first start |
| Refuse, except on the stand-in in the boot that made the folder | Built first. It stopped a trial with a mock modem, which an old case of an upgrade showed |
| **Refuse, except in the boot that made the folder** | Chosen. `provision` records that boot, so nothing is guessed. A real station's folder is made on the operator's computer |

A folder of an earlier release has no such record. It passes for a trial only on the stand-in or while it lies in the operator's folder, and until a reboot. A real voter that is also the operator's computer, and has no serial, is refused only at its first reboot. A rover on a fence has no vote, and still starts anywhere.

## What it costs

A machine that was known only by its network address now has no serial, and its voter is refused until it is given one. That is an upgrade step.

## What stays

An image from before a folder's first start is bound wherever it first starts. Only serials in the roster would close that, and they were not built here.
