# Late prices, openings and exercises slipped past the first fixes for actions out of order

- **Found by** a property test of a week in random orders, written by a model, at 2,500 seeds. The usual 300 showed none of them.
- **Showed**, with its cause and fix:

| Showed | Cause | Fix |
|---|---|---|
| A late price paid a fraction again after a statement had | The correction ignored cut-offs | It passes over cash that a cut-off covers |
| A late opening had an estimated fraction, or a disputed action, with no flag | Only trades were tied | Openings are too |
| A price from days before ended `estimated_fraction` | Any old price counted as the last | It must be from the weekday before |
| An option that was settled before a merger delivered the buyer's shares | Its old stock was read from the terms that the ratio replaced, and it had none | `Arrivals` keeps that stock |
| A late trade in a target's option was flagged for the buyer's split | The same | The same |
| A merger ended a disputed split's flag on the target's options | Only the stock's holders were tied again | Theirs are too |
| A later adjustment ended the dispute over an earlier one | Any adjustment did | Only one of that time does |

- **Test.** The last five of `ActionOrderTest`. The table's last two rows have only that property test's seeds 2803 and 2413.
