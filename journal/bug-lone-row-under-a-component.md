# A lone row's variance was priced too low

**Found by** the seeded sweep, at seed 70231: 12 sites, 100 items, k = 1, and one row with three quarters of the component's variance.

**How it showed.** The job missed 11.4%, and reported under 1% for 8 of 10 secrets. Under 0.3.0, one of the 10 broke its bound. Its probes were not capped, and had the row itself.

**Cause.** A lone row's variance leaves with 10% of noise, and was raised by only 3%. The other sites' variance along the row is taken to be that of a typical direction, which is too little on few items.
With both errors, the row seemed to stay just under the component.

**Fix, in part.** If rows were scaled down, a lone row's variance is raised by two deviations of its noise. Without that condition, a flat spectrum's cost was overstated tenfold.

**Still open.** 3 of the same 10 secrets break the bound. The row's direction may not leave, so no other site can measure along it. Pricing the length of what the probes' cap takes as a coupling with that row was not tried.

**Tests.** The last of `tests/privacy/test_trends.py`, and `tests/known/test_answers.py`.
