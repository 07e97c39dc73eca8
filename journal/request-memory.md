# Bounding the memory of requests

## Problem

Requests within the limits took a node with a 256 MiB budget to 8.5 GB, and it lost its leadership.
The one bound counted the bytes of bodies, up to 1 GiB whatever the budget. But a body is the small part:

- msgspec builds a whole list before it checks `max_length`, and holds the interpreter lock meanwhile.
  A reader could send 15M items to a route that takes 4,096.
- A JSON batch became Python objects all at once, and then flat lists of them.
- Answers were not counted. A request of 260 kB can ask for 134 MB of item names.
- The handler of errors kept the exception in a variable. That cycle pins a refused body until a full collection.

## Options

| option | why not, or why |
| --- | --- |
| Lower the limits until the worst request fits | A small node could not take a batch that 0.1.0 took. |
| Refuse at once when memory is taken | A loader would send each large body several times. |
| Wait without a bound | Each waiting connection holds buffers, and its client times out anyway. |
| Reserve, wait briefly, and let one request exceed the pool (chosen) | Any legal request runs on any node. The one that exceeds never waits, so reserving in steps cannot deadlock. |

Readers have their own pool, so that a load cannot shut them out. JSON has a byte limit for each route.
Its commas bound its values before it is decoded, and strings are stripped only if that count is too high.

## Result

On a node with a 256 MiB budget, which starts at 235 MiB. One run each, and the leader stayed in all.

| requests | peak, MiB | slowest read meanwhile, s |
| --- | --- | --- |
| 24 binary batches of 300,000 rows | 412 | 0.05 |
| 1 or 8 JSON batches of 61 MiB | 484 to 544 | 0.37 |
| 8 lookups of 15M items, refused | 244 | 0.05 |

The factors that turn a body's size into a reservation are estimates. A thread that works for a client
who has left goes on without one, which the number of threads bounds.
