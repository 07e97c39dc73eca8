# A site's own vectors for rare items

Under `private`, up to 97% of a long-tailed catalogue is unresolved, and is never picked. A site could fit those items' vectors itself, by regressing each
item's column on its own rows' scores, and use them for its own picks. That would need a transposed pass over all rows each night, and a second table as large
as a whole open version. We measured first whether it raises recall.

`python -m benchmarks.rare_items` hides a fifth of the items of 3,000 users (1,665 of CiteULike-a), fits real versions at k = 32 under both policies, and
gives the site 30% of the rows. Each cell is one run's recall@20.

| rows | resolved items, and their entries | open | private | with rare items fitted | with all items fitted |
| --- | --- | --- | --- | --- | --- |
| Gowalla | 21%, 52% | 0.0827 | 0.0783 | 0.0778 | 0.0722 |
| CiteULike-a | 55%, 75% | 0.1397 | 0.1145 | 0.1180 | 0.1180 |
| generated, 300,000 x 100,000 | 75%, 96% | 0.1108 | 0.1105 | 0.1105 | 0.1108 |
| generated, 200,000 x 500,000 | 4%, 65% | 0.0745 | 0.0735 | 0.0735 | 0.0743 |

It gained 3% on one set, lost 0.6% on another, and changed nothing on two. So it is not in the product, and the benchmark keeps the code.

We had taken 97% of the items for a large loss. But a pick's value grows with the item's popularity, so even an open version hardly ever picks a rare item:
with 96% unresolved, all of privacy cost 1.3% of the recall. Where privacy did cost much, on CiteULike-a, the noise is in the scores themselves, which a
regression on those scores cannot mend. A ranking that favours rare items on purpose might gain more. We have not tried one.
