# All the planted bugs in one build

`plant-bugs` edited the source for one bug, built, looked, and undid the edit. Nearly every bug is in the core, so each cost a build of the workspace, and a whole play took hours. Nobody played it on 0.8.0 or 0.9.0.

Now each edit turns an expression into `if planted(N) { wrong } else { sound }` in the scratch copy, and a variable picks N as a process starts. Mutation testers call this *mutant schemata*. The shipped source has no switch.
