# Five wrong figures of which the cluster has no sign

All five were found by a reader of the project's own records (a model), and are open. In each, the same inputs also come from a firm whose figure is right.
So any flag or refusal falls on that firm too, and the question is only whether it would do so on an ordinary day.

| Bug | Script in faults/ | What was considered | Why not |
|---|---|---|---|
| A misprint under `max_move` is trusted | `prices/small_misprint_trusted` | A lower default | 70 to 97 is also what a takeover bid looks like. Any bound leaves misprints just under it, and a tight one flags each day's earnings. A feed's next tick puts it right. Only a second source of prices could tell |
| An option with no `expiry` never expires | `prices/option_without_expiry` | Refusing it, or flagging its holders | Its figure is right until the day that nobody has stated, and it already gets no spread and no loan value. The example's own book has such options, so either would stop the task pages. After its day the holders are stale once its feed drops it or its price by hand is two weekdays old |
| A symbol that the vendor has dropped stays fresh while its publisher names it | `prices/dropped_symbol_stays_fresh` | Making a quiet instrument stale after some days | An image is the feed's word that the price is its latest, and a quiet instrument on a live feed is promised to be fresh. Bonds and far options are quiet for weeks. The publisher can't tell either: it hears of ticks, and not of their end |
| An opening in an option that is margined like a future counts its premium twice | `prices/premium_counted_twice` | Refusing openings in options on futures | Most pay their premium, and their rows are the same. It needs a new term and a rule for it. The next statement shows the cash as a break |
| A request that a proxy held up undoes a later change | `stress/delayed_request_undoes_a_change` | Refusing a change on a connection that is older than the latest change of the same thing | Every pool of connections does that in plain use, and a proxy that holds the request before it connects defeats it. The bytes are those of a caller that means to go back. It needs a token or a deadline in every such request |
