"""The limits that cases of tests/privacy/cases break. docs/known-issues.md has the issues.

tests/privacy/test_promises.py expects these, and needs every fault here that shows in most draws.
`python -m tests.privacy.trials NAME --draws 12` gives a fault's rate, and names any that is gone.
"""

# Release 0.10.0 broke a limit of each of these cases too.
OLDER = {
    "cold/small crowds of long rows": {"refused"},
    "cold/the forecast of 80 groups": {"forecast", "refused"},
    "cold/long rows": {"epsilon"},
    "drawn/fresh 2452: crawlers and copied rows": {"missed"},
    "drawn/fresh 8201: the bound on a heavy tail": {"bound's cost", "refused"},
    "drawn/sweep 8": {"refused"},
    "drawn/sweep 10": {"refused"},
    "drawn/sweep 157": {"refused"},
    "nights/lognormal lengths": {"cost"},
    "nights/far rows whose units halve": {"total"},
    "trends/cancelling at all sites": {"exposure"},
    "trends/under the components, no spare": {"refused"},
    "trends/harmless on old items": {"refused"},
    "trends/on new items, with both signs": {"trend lacking"},
    "trends/no crowd, no spare": {"refused"},
    "variances/heavy tails beside years": {"strong_variance"},
    "means/a club among like items": {"trace"},
    "items/small ones leave": {"rows in their mean", "still published"},
    "items/leave in a night without spare": {"rows in their mean", "still published"},
    "items/leave in ten nights without spare": {"refused"},
    "items/brought back": {"back"},
    "items/a long tail": {"published"},
    "items/erased users' loadings": {"trace"},
}
# In its one draw, release 0.10.0 kept at least one of each case's limits here.
NEWER = {
    "cold/crowded, all private": {"total"},
    "cold/crowded, one private": {"variance"},
    "cold/crowded, one masked": {"total", "variance"},
    "cold/middling, all private": {"total", "variance"},
    "cold/middling, one open": {"total", "variance"},
    "cold/60000 rows as a large job": {"overstated"},
    "drawn/fresh 380: the check's noise tops the residuals": {"overstated"},
    "drawn/fresh 1010: a cap cuts the variance of a wide item": {"understated"},
    "drawn/fresh 9018: harmless long rows": {"cost", "refused"},
    "drawn/fresh 10106: a cheap job": {"refused"},
    "drawn/sweep 2": {"total"},
    "nights/a wide catalogue": {"rise of the cost"},
    "nights/a heavily played item, no spare": {"understated"},
    "nights/leaders fade slowly, no spare": {"refused"},
    "trends/chain 2: creeping": {"overstated"},
    "trends/chain 3: sudden in long rows": {"overstated"},
    "trends/chain 11014: a turn among the components": {"overstated"},
    "trends/chain 2139: partly in the spares": {"residual"},
    "trends/chain 7044: in very few rows": {"residual"},
    "trends/chain 7009: ties with the spares": {"understated", "unforeseen"},
    "trends/cancelling at one site": {"exposure"},
    "trends/found once a night can afford it": {"refused"},
    "trends/none, no spare": {"refused"},
    "trends/among drowned items": {"trend lacking"},
    "trends/hidden on old items": {"understated", "unforeseen"},
    "variances/spikes 0 in 10 rows": {"smooth variance", "understated", "unforeseen"},
    "variances/spikes 11 in 10 rows": {"smooth variance"},
    "variances/spikes 15 in 10 rows": {"smooth variance"},
    "variances/spikes 17 in 10 rows": {"understated"},
    "variances/a crowd under the histogram's noise": {"understated", "unforeseen"},
    "variances/beside incomes": {"variance"},
    "variances/few rows under epsilon": {"variance", "variances_sum"},
    "means/nothing lost": {"stated noise"},
    "means/30 faint items fall in two nights": {"trace"},
    "items/fade": {"kept"},
    "items/too rare to cross": {"overstated"},
    "items/a wide catalogue": {"rise of the cost"},
    "ratings/a long tail": {"underrated"},
    "ratings/large nights": {"underrated"},
    "ratings/large nights of a short window": {"underrated"},
    "ratings/long even rows": {"overrated"},
    "ratings/inherited errors beside money": {"reliable"},
    "ratings/steady over nights": {"kept", "underrated"},
}
# These showed in at least two of three later draws.
LATER = {
    "cold/crowded, one private": {"total"},
    "drawn/fresh 1010: a cap cuts the variance of a wide item": {"unforeseen"},
    "drawn/fresh 8008: cautious ratings": {"refused"},
    "drawn/sweep 12": {"total"},
    "trends/chain 20669: 17 new long rows": {"unforeseen"},
    "trends/none, no spare": {"rise of the cost"},
    "trends/under the components, no spare": {"rise of the cost"},
    "variances/6 rows along a weak component": {"stated_error"},
    "variances/spikes 0 in 10 rows": {"spiky variance"},
    "variances/spikes 11 in 10 rows": {"spiky variance"},
    "variances/spikes 15 in 10 rows": {"spiky variance"},
    "variances/many rows under epsilon": {"refused"},
    "means/80 faint items fall in a night": {"refused"},
}
KNOWN = {
    name: set().union(*(each.get(name, ()) for each in (OLDER, NEWER, LATER)))
    for name in OLDER | NEWER | LATER
}
# In one draw of the whole catalogue, so many cases on average have a fault that is not listed.
RARE = {"understated": 3, "unforeseen": 3, "refused": 3, "other": 6}
