package org.shortfall.audit;

import static org.shortfall.model.Activity.Type.CORPORATE_ACTION;
import static org.shortfall.model.Activity.Type.DIVIDEND;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.FrozenHoldings;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.actions.Settlements;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.Judgement;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Activity;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.storage.History;
import org.shortfall.storage.identities.IdentityStore;

/**
 * Chosen accounts, rebuilt from the journal. A {@link Book} only stores their cash and lots: it is never told a mark or
 * asked for a value. Values come from {@link Reference}, with the marks of the shard's state.
 */
final class Reconstruction implements Effects {
    /** Cash that came or went other than by a trade. */
    record Payment(int currency, BigDecimal amount) {}

    private final ShardState state;
    private final Predicate<String> chosen;
    private Book store = new Book();
    private final BitSet kept = new BitSet();
    private Settlements expiries = new Settlements();
    private @Nullable Untraded untraded;
    private int namesSeen;
    private boolean isRestoringWaypoint;
    private @Nullable BookTape tape;

    /** Cash that follows a late trade as an effect of its own is that trade's share of dividends. */
    private int lastTraded = Names.UNKNOWN;

    private LongConsumer atEachPosition = _ -> {};
    private BooleanSupplier needsEachPosition = () -> false;
    private @Nullable List<Payment> payments;
    private @Nullable BookingLog bookings;

    Reconstruction(History history, Predicate<String> chosen, IdentityStore store) {
        this.chosen = chosen;
        state = new ShardState(history.identity().shard(), this, store);
        state.setSkipMarkers(history.skipMarkers());
    }

    ShardState state() {
        return state;
    }

    /** {@code observer} is called between inputs, and may look at anything. Plain fills may pass unseen in a batch at whose start {@code isNeeded} is false. */
    void observe(LongConsumer observer, BooleanSupplier isNeeded) {
        atEachPosition = observer;
        needsEachPosition = isNeeded;
    }

    /** From now on the changes to all accounts, chosen or not, go on this tape. */
    void recordOn(@Nullable BookTape newTape) {
        tape = newTape;
    }

    /** In place of a snapshot. The checkpoint runs before each step, and may throw. */
    void restore(Waypoint waypoint, Runnable checkpoint) {
        isRestoringWaypoint = true;
        for (byte[] chunk : waypoint.chunks()) {
            checkpoint.run();
            state.restore(chunk);
        }
        state.finishRestore();
        isRestoringWaypoint = false;
        // The tapes have all that the restored state has just announced.
        expiries = new Settlements();
        store = new Book();
        boolean[] isKept = new boolean[state.names().accounts().size()];
        IntStream.range(0, isKept.length).forEach(account -> isKept[account] = keeps(account));
        waypoint.tapes().forEach(each -> each.playInto(store, account -> isKept[account]));
    }

    /** Returns a list that gets the chosen accounts' payments from now on. */
    List<Payment> recordPayments() {
        payments = new ArrayList<>();
        return payments;
    }

    /** Returns a log that gets all that moves the cash of the one chosen account from now on. */
    BookingLog recordBookings(int limit) {
        closeExpired();
        bookings = new BookingLog(state, limit, chosenCash());
        return bookings;
    }

    private Map<Integer, BigDecimal> chosenCash() {
        int account = kept.nextSetBit(0);
        return account >= 0 && store.hasAccount(account) ? store.cash(account) : Map.of();
    }

    private void explain(Activity.Type type, int instrument, boolean isOfFills) {
        if (bookings != null) {
            bookings.explain(chosenCash(), type, instrument, isOfFills);
        }
    }

    /** Returns the account as it is now but for later splits and expiries, whenever asked. It must be known. */
    Supplier<Holdings> followUntraded(String account) {
        closeExpired();
        int id = state.names().accounts().id(account);
        Untraded copy = new Untraded(id, store, state.sections.recentFills);
        untraded = copy;
        return () -> {
            closeExpired();
            return copy.holdings();
        };
    }

    void closeExpired() {
        if (!expiries.isEmpty()) {
            toHolders(new BookEffect.Expiries(expiries));
            expiries = new Settlements();
        }
    }

    /** Null if the shard does not know the account. */
    @Nullable
    Holdings holdings(String account) {
        closeExpired();
        int id = state.names().accounts().id(account);
        return id >= 0 && store.hasAccount(id) ? store.holdings(id).withDoubts(doubtsOf(id)) : null;
    }

    @Nullable
    TaggedValuation value(String account) {
        Holdings holdings = holdings(account);
        return holdings == null
                ? null
                : TaggedValuation.of(account, Reference.value(holdings, state.presentMarket()), state.tag());
    }

    @Nullable
    AccountCopy copy(String account) {
        return copy(account, state.frozenMarket());
    }

    private @Nullable AccountCopy copy(String account, FrozenMarket market) {
        closeExpired();
        int id = state.names().accounts().id(account);
        return id >= 0 && store.hasAccount(id)
                ? new AccountCopy(state.tag(), store.write(id), doubtsOf(id), market, state.names())
                : null;
    }

    /** These must be chosen accounts. */
    Inventory inventory(List<String> accounts, long cutOffNs, FrozenHoldings.Files files) {
        closeExpired();
        return FrozenHoldings.ofReplay(state.sections, store, accounts, cutOffNs, files);
    }

    /** Every chosen account. The plain calculation is slow, so the accounts are copied out and valued side by side. */
    Census census(LentThreads lentThreads) {
        Names names = state.names().accounts();
        FrozenMarket market = state.frozenMarket();
        List<Map.Entry<String, AccountCopy>> copies = new ArrayList<>();
        for (int id = 0; id < names.size(); id++) {
            AccountCopy copy = copy(names.name(id), market);
            if (copy != null) {
                copies.add(Map.entry(names.name(id), copy));
            }
        }
        Tag tag = state.tag();
        TaggedValuation[] values = new TaggedValuation[copies.size()];
        lentThreads.share(values.length, () -> row -> {
            Holdings holdings = copies.get(row).getValue().holdings();
            values[row] = TaggedValuation.of(copies.get(row).getKey(), Reference.value(holdings, market), tag);
        });
        return new Census(tag, List.of(values));
    }

    private boolean keeps(int account) {
        if (isRestoringWaypoint) {
            return false;
        }
        for (; namesSeen <= account; namesSeen++) {
            kept.set(namesSeen, chosen.test(state.names().accounts().name(namesSeen)));
        }
        return kept.get(account);
    }

    @Override
    public void beforeInput(long position) {
        atEachPosition.accept(position);
    }

    @Override
    public boolean watchesEachInput() { // A list of bookings gives each fill its own position.
        return (bookings != null && bookings.listsItems()) || needsEachPosition.getAsBoolean();
    }

    @Override
    public void activated(Version version) {
        closeExpired();
        toStore(new BookEffect.NewVersion(version)::applyTo);
    }

    private void toStore(Consumer<Book> change) {
        if (tape != null) {
            tape.toAll(change);
        }
        change.accept(store);
    }

    /** Returns whether the account is kept, and so has had the change. */
    private boolean toStore(int account, Consumer<Book> change) {
        if (tape != null) {
            tape.toAccount(account, change);
        }
        boolean isKept = keeps(account);
        if (isKept) {
            change.accept(store);
        }
        return isKept;
    }

    @Override
    public void account(int account, Method method) {
        toStore(account, book -> book.defineAccount(account, method));
    }

    @Override
    public void removed(int account) {
        toStore(book -> book.removeAccount(account));
    }

    @Override
    public void incomplete(int account, boolean incomplete) {
        toAccount(account, new AccountEffect.Incomplete(incomplete));
    }

    @Override
    public void cash(int account, int currency, BigDecimal amount) {
        if (toStore(account, book -> book.addCash(account, currency, amount))) {
            if (payments != null) {
                payments.add(new Payment(currency, amount));
            }
            if (bookings != null) {
                bookings.paid(currency, amount);
            }
        }
    }

    @Override
    public void trade(int account, int book, int instrument, long millionths, long price) {
        if (tape != null) {
            tape.fill(account, book, instrument, millionths, price);
        }
        if (keeps(account)) {
            store.fill(account, book, instrument, millionths, price);
            logFill(
                    book,
                    instrument,
                    millionths,
                    price,
                    store.market().listing(instrument).terms().multiplier());
        }
    }

    @Override
    public void tradingBeforeSplit(
            int account, int book, int instrument, long millionths, long price, Multiplier multiplier) {
        if (keeps(account)) {
            logFill(book, instrument, millionths, price, multiplier);
        }
    }

    private void logFill(int book, int instrument, long millionths, long price, Multiplier multiplier) {
        lastTraded = instrument;
        if (bookings != null) {
            bookings.traded(Activity.Type.FILL, book, instrument, multiplier, Quantity.toBigDecimal(millionths), price);
        }
    }

    @Override
    public void opening(int account, int book, int instrument, long millionths) {
        if (tape != null) {
            tape.opening(account, book, instrument, millionths);
        }
        if (keeps(account)) {
            store.open(account, book, instrument, millionths);
        }
    }

    @Override
    public void restored(int account, ByteBuffer holdings) {
        if (tape != null) {
            tape.restored(account, holdings);
        }
        if (keeps(account)) {
            store.read(account, holdings);
        }
    }

    /** The store needs the multiplier and currency, to take a trade's value from cash. */
    @Override
    public void listed(ListedInstrument listing, Terms terms) {
        int id = listing.id();
        long mark = listing.mark();
        toStore(book -> book.defineInstrument(id, terms, mark));
    }

    @Override
    public void toHolders(BookEffect change) {
        // A log names the instrument behind each amount, so it needs them one at a time.
        switch (change) {
            case BookEffect.DividendsDue due
            when bookings != null ->
                new TreeMap<>(due.byInstrument())
                        .forEach((id, payment) ->
                                apply(new BookEffect.DividendsDue(Map.of(id, payment), due.pasts()), DIVIDEND, id));
            case BookEffect.SplitLots split
            when bookings != null ->
                new TreeMap<>(split.byInstrument())
                        .forEach((id, payouts) -> apply(
                                new BookEffect.SplitLots(Map.of(id, payouts), split.effectiveNs(), split.pasts()),
                                CORPORATE_ACTION,
                                id));
            case BookEffect.LackedDividend lacked -> apply(change, DIVIDEND, lacked.instrument());
            case BookEffect.DividendsBeforeSplit due ->
                apply(change, DIVIDEND, due.payment().instrument());
            // It moves nothing, and needs terms, which the untraded copy lacks.
            case BookEffect.EarlierPayments _ -> toStore(change::applyTo);
            case BookEffect.CorrectedPayouts corrected ->
                apply(change, CORPORATE_ACTION, corrected.owed().instrument());
            case BookEffect.Reopened reopened ->
                apply(change, Activity.Type.EXPIRY, reopened.settlement().instrument());
            default -> apply(change, CORPORATE_ACTION, Names.UNKNOWN);
        }
    }

    private void apply(BookEffect change, Activity.Type type, int instrument) {
        toStore(change::applyTo);
        if (untraded != null) {
            untraded.apply(change);
        }
        explain(type, instrument, type == Activity.Type.EXPIRY);
    }

    @Override
    public void judged(int account, Judgement change) {
        if (toStore(account, book -> {
            var _ = change.applyTo(book, account);
        })) {
            explain(Activity.Type.OPENING, Names.UNKNOWN, false);
        }
    }

    @Override
    public void toAccount(int account, AccountEffect change) {
        if (toStore(account, book -> change.applyTo(book, account))) {
            switch (change) {
                case AccountEffect.Rebooked fill -> explain(CORPORATE_ACTION, fill.instrument(), true);
                case AccountEffect.TradeBeforeSplit trade ->
                    explain(CORPORATE_ACTION, trade.payouts().instrument(), false);
                case AccountEffect.DividendOnTrade due ->
                    explain(DIVIDEND, due.payment().instrument(), false);
                case AccountEffect.Cash _ -> explain(DIVIDEND, lastTraded, false);
                case AccountEffect.LotToCash bought -> explain(Activity.Type.CASH, bought.currency(), true);
                case AccountEffect.PlacedOpening _ -> explain(Activity.Type.OPENING, Names.UNKNOWN, false);
                default -> explain(CORPORATE_ACTION, Names.UNKNOWN, false);
            }
        }
    }

    @Override
    public void toFills(List<RecentFills.Trade> fills, Function<RecentFills.Trade, AccountEffect> change) {
        if (untraded == null) {
            Effects.super.toFills(fills, change);
        } else {
            untraded.correct(
                    fills, RecentFills.Trade::instrument, fill -> toAccount(fill.account(), change.apply(fill)));
        }
    }

    @Override
    public void rebooking(List<RecentFills.Trade> fills, int into, Consumer<RecentFills.Trade> rebook) {
        if (untraded == null) {
            Effects.super.rebooking(fills, into, rebook);
        } else {
            untraded.correct(fills, _ -> into, rebook);
        }
    }

    @Override
    public void afterBody() {
        closeExpired();
    }

    @Override
    public void reopened(Settlement settlement) {
        closeExpired();
        Effects.super.reopened(settlement);
    }

    @Override
    public void expired(Settlement settlement) {
        expiries.add(settlement);
        if (bookings != null) {
            BitSet instrument = new BitSet();
            instrument.set(settlement.instrument());
            for (Book.Holder holder : store.holders(instrument)) {
                logExpiry(holder.lot().book(), holder.lot().quantity(), settlement);
            }
            // A late trade must find the lots closed, or they would be logged twice.
            closeExpired();
        }
    }

    @Override
    public void settlingLate(int account, int book, Settlement settlement) {
        if (keeps(account) && !settlement.awaitsDeliveries()) {
            logExpiry(book, store.quantity(account, book, settlement.instrument()), settlement);
        }
    }

    private void logExpiry(int book, BigDecimal held, Settlement settlement) {
        if (bookings != null) {
            bookings.traded(
                    Activity.Type.EXPIRY,
                    book,
                    settlement.instrument(),
                    settlement.multiplier(),
                    held.negate(),
                    settlement.price());
        }
    }

    @Override
    public void forgotten(BitSet instruments) {
        closeExpired();
        toHolders(new BookEffect.Forgotten(instruments));
        if (bookings != null) {
            bookings.forget(instruments);
        }
    }

    private List<Reason> doubtsOf(int account) {
        return store.noted().after(state.doubtsOf(account), account);
    }
}
