# A correction that was refused at its commit held its label

**Found by** an independent reading of the code.

**How it showed.** Another load committed while a correction was open. The correction was rightly refused, but it stayed
open, and jobs waited for a label that had been sealed.

**Cause.** Only one of the refusals after a correction's beginning dropped it.

**Fix.** All of them do, for histories too. The label stays held only if an earlier run of that id had died.

**Test.** `tests/inputs/test_refused_corrections.py`. The model in `test_random_commands.py` follows the new rule.

**Cost.** A correction that is run again after such a refusal sends all its batches.
