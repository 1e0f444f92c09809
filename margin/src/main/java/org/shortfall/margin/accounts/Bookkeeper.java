package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;

/**
 * Changes a book's facts, which are its accounts' methods, lots and cash, and tells a listener of each change. It knows no marks and
 * values nothing. The methods of {@code Book} with the same names say what each does.
 */
public final class Bookkeeper {
    /** A listener is given a fill's value in longs only if it is below this, which leaves room to add several of them. */
    public static final double MOST_IN_LONGS = 0x1p60;

    private final AccountStore accounts;
    private final Passes passes;
    private final PositionListener listener;
    private final LotHistory history;
    private final ExpectedLots expected = new ExpectedLots();
    private boolean keepsProvenance;

    public Bookkeeper(AccountStore accounts, Passes passes, PositionListener listener) {
        this.accounts = accounts;
        this.passes = passes;
        this.listener = listener;
        history = new LotHistory(accounts);
    }

    public LotHistory history() {
        return history;
    }

    /** Defines a new account. */
    public void add(int account, AccountState state) {
        if (keepsProvenance) {
            state.lots.keepFlat();
        }
        accounts.put(account, state);
        listener.accountReplaced(account);
    }

    /** The passes must have been told of the change. */
    public void remove(int account) {
        listener.accountRemoved(account);
        accounts.remove(account);
    }

    public void setMethod(int account, Method method) {
        if (method != accounts.get(account).method) {
            accounts.toChange(account).method = method;
            listener.accountReplaced(account);
        }
    }

    public void setSchedule(int account, @Nullable String schedule) {
        if (!Objects.equals(schedule, accounts.get(account).schedule)) {
            accounts.toChange(account).schedule = schedule;
            listener.accountReplaced(account);
        }
    }

    public void setHouseMultiplier(int account, long multiplier) {
        if (multiplier != accounts.get(account).houseMultiplier) {
            accounts.toChange(account).houseMultiplier = multiplier;
            listener.houseMultiplierChanged(account);
        }
    }

    public void setIncomplete(int account, boolean incomplete) {
        accounts.toChange(account).incomplete = incomplete;
        listener.incompleteChanged(account);
    }

    public void addCash(int account, int currency, BigDecimal amount) {
        passes.beforeAccountChanges(account);
        accounts.withoutLatestFills(account).cash(currency).add(amount);
        listener.cashMoved(account, currency, amount);
    }

    public void fill(int account, int book, int instrument, Terms terms, long millionths, long price) {
        passes.beforeAccountChanges(account);
        accounts.requireDefined(account);
        listener.lotChanged(account, instrument, millionths);
        long dollars = 0;
        if (Math.abs(terms.roughUnits(millionths)) * Math.max(1, Math.abs(price)) >= MOST_IN_LONGS) {
            BigDecimal proceeds = Rules.times(Rules.units(terms, Quantity.toBigDecimal(millionths)), -price);
            accounts.withoutLatestFills(account).cash(terms.currency()).add(proceeds);
            listener.cashMoved(account, terms.currency(), proceeds);
        } else if (terms.isWhole(millionths) && terms.currency() == Terms.USD) {
            dollars = terms.unitsRoundedDown(millionths) * -price;
            listener.cashMoved(account, Terms.USD, dollars, 0);
        } else {
            Mixed proceeds = terms.units(millionths).times(-price);
            accounts.withoutLatestFills(account).cash(terms.currency()).add(proceeds.whole(), proceeds.part());
            listener.cashMoved(account, terms.currency(), proceeds.whole(), proceeds.part());
        }
        accounts.logFill(account, book, instrument, millionths, dollars);
    }

    public void expectOpening(int account, int book, int instrument) {
        expected.add(account, book, instrument);
    }

    public void prefetch() {
        expected.fetch(accounts);
        expected.clear();
    }

    public boolean open(int account, int book, int instrument, long millionths) {
        boolean isFirst = judgeOpening(account, book, instrument, millionths) == Outcome.SAVED;
        if (isFirst) {
            open(account, book, instrument, millionths, millionths);
            listener.lotChanged(account, instrument, millionths);
        }
        return isFirst;
    }

    private boolean open(int account, int book, int instrument, long stated, long added) {
        AccountState state = accounts.toChange(account);
        if (!state.lots.has(instrument, book)) {
            accounts.holders().add(instrument, account, book, true);
        }
        boolean isFirst = state.lots.open(instrument, book, added);
        if (isFirst && keepsProvenance) {
            state.provenanceToChange().openings.add(instrument, book, stated);
        }
        return isFirst;
    }

    public Outcome judgeOpening(int account, int book, int instrument, long millionths) {
        AccountState state = accounts.get(account);
        if (!state.lots.has(instrument, book)) {
            return Outcome.SAVED;
        } else if (!state.lots.isOpened(instrument, book)) {
            return keepsProvenance ? Outcome.CONFLICT : Outcome.SAVED;
        }
        // The search may sort the openings.
        return !keepsProvenance || state.provenanceToChange().openings.contains(instrument, book, millionths)
                ? Outcome.DUPLICATE
                : Outcome.CONFLICT;
    }

    public boolean markOpened(int account, int book, int instrument, long millionths) {
        return open(account, book, instrument, millionths, 0);
    }

    public void keepProvenance() {
        keepsProvenance = true;
        accounts.defined().stream()
                .forEach(account -> accounts.toChange(account).lots.keepFlat());
    }

    public BigDecimal settle(int account, int book, int instrument) {
        BigDecimal held = accounts.get(account).lots.quantity(instrument, book);
        setQuantity(account, book, instrument, BigDecimal.ZERO);
        if (keepsProvenance && held.signum() != 0) {
            history.noteSettled(account, book, instrument, held);
        }
        return held;
    }

    public void setQuantity(int account, int book, int instrument, BigDecimal quantity) {
        Lots lots = accounts.toChange(account).lots;
        BigDecimal change = quantity.subtract(lots.quantity(instrument, book));
        if (!lots.has(instrument, book)) {
            accounts.holders().add(instrument, account, book, false);
        }
        lots.set(instrument, book, false, quantity);
        listener.lotChanged(account, instrument, change);
    }
}
