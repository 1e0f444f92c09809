# Preparing for a second margin engine

The engine is too slow when every price moves, and is to be replaced. Three things stood in the way: the engine's own benchmark timed
old rules, the standard book hid the costly cases, and `Book` could hold only one engine.

## The engine's benchmark

`EngineBench` still renewed option vectors by version 4's bands. It now prices an option whenever its mark or its underlying's moves,
as a ledger does, and plays a calm day and a crash in one run. With four workers, seed 1 and the book of January 2027 it printed:

| Day | Hash of answers and crossings | Hash of flags, stored accounts and holders |
|---|---|---|
| Calm | `bb5edb10140e1748` | `8e8edea3c03f51ac` |
| Crash | `541798b08b6fb8f7` | `260a625d431cf5d7` |

The hashes depend on the number of workers, and the book's expiries are counted from the current month. So compare a new engine with
a fresh run of the old one.

## Harder books

`--vectors none`, `--long-chains` and `--grouped-stocks` each change one thing about the instruments. `EngineBench` takes them as
`-DnoVectors=true`, `-DlongChains=true` and `-DgroupedStocks=true`. The last replaces its own `-Dgroups=11`.

For long chains, the later chains of eight series repeat the underlyings of the first fiftieth. Giving each underlying fifty chains in
a row would have put all the popular options on one stock. Strikes are still within two steps of the money, so this book has no deep
wings, and two chains on one underlying can share a strike and an expiry.

The standard book is unchanged. `bench csv` wrote the same bytes before and after for six books, among them a wide one, a tidy one and
a share. `EngineBench`, whose hashes depend on every fill and tick, printed the same hashes.

## Facts and cache

`Bookkeeper` changes lots and cash, and `Book` reaches the engine only through `MarginCache`. `ListCache` is today's engine behind it.
`MarginCacheTest` runs random days with a second engine that only calls `Reference`, and with the cache discarded every seventh step.

The hashes above did not change. The versions took turns on a busy machine, in the order old, new, new, old:

| CPU | Before | After |
|---|---|---|
| A calm epoch with its fills, ms | 55.2; 56.7 | 51.0; 53.3 |
| The same in a crash | 134; 132 | 146; 130 |
| A calm fill and its answer, ns | 776; 771 | 701; 757 |

Those differences are within the noise between runs of one version.

The interface has 29 methods, where the plan had four. They fall into those four groups, and six have defaults. One method that
takes a record for each change would look smaller, but would allocate for a fill and leave an engine with the same cases to handle.

Three things are not separated yet:

- **The cache writes the market.** Today's engine takes positions out under an instrument's old terms and puts them back under the new,
  and sets each mark just before it moves that mark's holders. So `Instruments` belongs to the book, but the cache changes it. An
  immutable, numbered market would replace those methods by one.
- **The quick path for fills writes the fill log itself,** by `AccountStore.logFill`, because it has the units at hand.
- **`BookDoubts` finds an account's flags through `Exposure`,** which is part of today's engine. A new engine needs its own answer to
  which marks an account uses.
