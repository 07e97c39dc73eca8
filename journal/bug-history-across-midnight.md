# A history that was read across midnight was refused

**Found by** an independent test of loads.

**How it showed.** The site refused the whole history, since its oldest day had left the window.

**Cause.** The loader took the window's first day before it read the files.

**Fix.** It takes that day again just before it begins the load, and counts the lines of earlier days as expired. If midnight falls within the last few requests, or the loader's clock is behind, the load is still refused whole, and can be run again.

**Test.** `tests/inputs/test_history.py`.

**Cost.** A new item that only the dropped day has is still added or awaited.
