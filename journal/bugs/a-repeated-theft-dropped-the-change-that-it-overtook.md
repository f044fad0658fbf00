# A repeated theft dropped the change that it had overtaken

**Found by** an independent test of the operator's tools.

**How it showed.** `fleet stolen` went ahead of a season, and was stopped while it waited. Its repeat said that the season was signed again, and exited 0. The season never began.

**Cause.** Only a command that saw its theft take force signed the other change again. A repeat printed the first command's words.

**Fix.** A repeat that finds the theft in force does so too. If the change has lapsed meanwhile, it says to repeat that command.

**Test.** `so_does_its_repeat_if_it_was_stopped_…`.
