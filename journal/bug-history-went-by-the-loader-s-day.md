# A history went by the loader's day, and not the site's

**Found by** independent tests of loads, and with recorded requests.

**How it showed.** A job from before midnight got a corrected history without its first day. A loader whose clock was
ahead left out days of the window. A history that began just at midnight was refused, and a dead one held its label for
good once its first day had left the window.

**Cause.** The loader chose the first day by its own clock, and a rerun had to have all days of the dead run.

**Fix.** It asks the site for the oldest day that a job may read, and leaves out only what both take for too old. The
site drops a day that has left since. Days before the window hold no label.

**Test.** The tests of midnight and of clocks in `tests/inputs/test_history.py`.

**Cost.** Each history makes the site ask the others for their time, which takes up to 8 s while one is silent.
