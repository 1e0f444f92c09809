package org.shortfall.margin;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;

/**
 * The margin engine for one partition of the accounts, confined to one thread. Accounts, instruments and books are
 * small ids that the caller assigns. An option's underlying and an instrument's currency may be defined in any order,
 * but before an account that depends on them is traded or valued.
 *
 * <p>Nothing is valued until it is asked for, so a replica catches up by applying changes and starting no sweep.
 * A change of terms or marks first finishes any {@link Pass} that values accounts.
 */
public final class Book {
    private final List<Pass> passes = new ArrayList<>();
    private final BitSet defined = new BitSet();
    private final BitSet inShortfall = new BitSet();
    private final AccountCodec codec = new AccountCodec();
    private @Nullable AccountState[] accounts = new AccountState[0];
    private @Nullable Listing[] listings = new Listing[0];

    /** Hears of accounts during a {@link Pass}. It may read the book, but not change it. */
    @FunctionalInterface
    public interface Listener {
        void valued(int account, Valuation valuation);
    }

    /** One account's lot. */
    public record Holder(int account, Lot lot) {}

    /** Defines an instrument at {@code openingMark}, or changes its terms and keeps its mark. */
    public void defineInstrument(int instrument, Terms terms, long openingMark) {
        beforeMarketChange();
        if (instrument >= listings.length) {
            listings = Arrays.copyOf(listings, 2 * instrument + 1);
        }
        Listing old = listings[instrument];
        listings[instrument] = old == null
                ? new Listing(terms, openingMark, List.of(), false)
                : new Listing(terms, old.mark(), old.scenarios(), old.overridden());
    }

    /** Sets the ten gains of an option's vector, or removes the vector if there are none. */
    public void setScenarios(int instrument, List<Long> gains) {
        beforeMarketChange();
        Listing old = listing(instrument);
        listings[instrument] = new Listing(old.terms(), old.mark(), gains, old.overridden());
    }

    public void setMark(int instrument, long mark) {
        beforeMarketChange();
        listings[instrument] = listing(instrument).withMark(mark);
    }

    /** Sets the first {@code count} marks, as for an epoch. The arrays are only read, and not kept. */
    public void setMarks(int[] instruments, long[] marks, int count) {
        for (int i = 0; i < count; i++) {
            setMark(instruments[i], marks[i]);
        }
    }

    public void setOverridden(int instrument, boolean overridden) {
        beforeMarketChange();
        Listing old = listing(instrument);
        listings[instrument] = new Listing(old.terms(), old.mark(), old.scenarios(), overridden);
    }

    /** A live view, for {@link Reference} on this book's thread. */
    public Market market() {
        return this::listing;
    }

    /** Defines an empty account, or changes its method. */
    public void defineAccount(int account, Method method) {
        if (hasAccount(account)) {
            toChange(account).method = method;
        } else {
            put(account, new AccountState(method));
        }
    }

    public boolean hasAccount(int account) {
        return defined.get(account);
    }

    public void setIncomplete(int account, boolean incomplete) {
        toChange(account).incomplete = incomplete;
    }

    /** {@code currency} is {@link Terms#USD} or an instrument. The amount has any size, and at most 8 decimals. */
    public void addCash(int account, int currency, BigDecimal amount) {
        toChange(account).cash(currency).add(amount.setScale(Decimals.PLACES).unscaledValue());
    }

    public void fill(int account, int book, int instrument, long quantity, long price) {
        Terms terms = listing(instrument).terms();
        AccountState state = toChange(account);
        state.lots.add(instrument, book, quantity);
        BigInteger units = Rules.units(terms, BigInteger.valueOf(quantity));
        state.cash(terms.currency()).add(units.multiply(BigInteger.valueOf(-price)));
    }

    /** Adds an opening position. Returns false, having changed nothing, if this lot has had one before. */
    public boolean open(int account, int book, int instrument, long quantity) {
        return toChange(account).lots.open(instrument, book, quantity);
    }

    /** Every lot of an instrument that is not zero, by account and then book. It searches each account. */
    public List<Holder> holders(int instrument) {
        List<Holder> holders = new ArrayList<>();
        defined.stream().forEach(account -> {
            Lots lots = account(account).lots;
            lots.forEachOf(instrument, (_, book, _, quantity) -> {
                if (quantity != 0) {
                    holders.add(new Holder(account, new Lot(instrument, book, lots.exact(instrument, book, quantity))));
                }
            });
        });
        return holders;
    }

    /** Replaces a lot's quantity and leaves cash alone, as for a split or an expiry. */
    public void setQuantity(int account, int book, int instrument, BigInteger quantity) {
        toChange(account).lots.set(instrument, book, false, quantity);
    }

    /** The account's exact value now. */
    public Valuation value(int account) {
        return Reference.value(holdings(account), market());
    }

    /** A copy of the account, for {@link Reference}. */
    public Holdings holdings(int account) {
        return account(account).holdings();
    }

    /** The account's method, flag, cash and lots. Equal accounts give equal bytes. */
    public byte[] write(int account) {
        return codec.write(account(account));
    }

    /** Defines a new account from what {@link #write} gave, and leaves {@code bytes} just after it. */
    public void read(int account, ByteBuffer bytes) {
        if (hasAccount(account)) {
            throw new IllegalStateException("account " + account + " is already defined");
        }
        put(account, AccountCodec.read(bytes));
    }

    /**
     * Starts to find the accounts that are now on the other side of zero than at the last sweep, which it finishes
     * first. Before its first sweep an account counts as not in shortfall, also after {@link #read}.
     */
    public Pass sweep(Listener crossed) {
        beforeMarketChange();
        return begin(true, account -> {
            Valuation valuation = value(account);
            if (valuation.margin().inShortfall() != inShortfall.get(account)) {
                inShortfall.flip(account);
                crossed.valued(account, valuation);
            }
            return work(account);
        });
    }

    /** Whether the last sweep to reach the account found it in shortfall. */
    public boolean wasInShortfall(int account) {
        return inShortfall.get(account);
    }

    /** Starts to value every account as of now. It has no effect on what sweeps report. */
    public Pass valueEveryone(Listener listener) {
        return begin(true, account -> {
            listener.valued(account, value(account));
            return work(account);
        });
    }

    /** Starts to visit every account before it next changes, as for a snapshot. Marks may change meanwhile. */
    public Pass visitEveryone(IntConsumer visitor) {
        return begin(false, account -> {
            visitor.accept(account);
            return work(account);
        });
    }

    private int work(int account) {
        return 50 + account(account).lots.size();
    }

    private Pass begin(boolean usesMarket, Pass.Visit visit) {
        passes.removeIf(Pass::isDone);
        Pass pass = new Pass((BitSet) defined.clone(), usesMarket, visit);
        passes.add(pass);
        return pass;
    }

    private void beforeMarketChange() {
        for (Pass pass : passes) {
            if (pass.usesMarket()) {
                pass.finish();
            }
        }
    }

    private AccountState toChange(int account) {
        for (Pass pass : passes) {
            pass.settle(account);
        }
        return account(account);
    }

    private void put(int account, AccountState state) {
        if (account >= accounts.length) {
            accounts = Arrays.copyOf(accounts, 2 * account + 1);
        }
        accounts[account] = state;
        defined.set(account);
    }

    private AccountState account(int account) {
        AccountState state = account < accounts.length ? accounts[account] : null;
        if (state == null) {
            throw new IllegalArgumentException("account " + account + " is not defined");
        }
        return state;
    }

    private Listing listing(int instrument) {
        Listing listing = instrument < listings.length ? listings[instrument] : null;
        if (listing == null) {
            throw new IllegalArgumentException("instrument " + instrument + " is not defined");
        }
        return listing;
    }
}
