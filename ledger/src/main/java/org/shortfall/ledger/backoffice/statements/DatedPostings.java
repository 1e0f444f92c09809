package org.shortfall.ledger.backoffice.statements;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.TradeTime;
import org.shortfall.ledger.effects.Payment;
import org.shortfall.ledger.legacy.OldPayments;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Added;
import org.shortfall.model.CashMovement.Purpose;
import org.shortfall.model.Decimals;
import org.shortfall.model.RuleChange;
import org.shortfall.model.TradeDays;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * When things happened to accounts, so that what came after a statement's cut-off can be left out of a comparison. The
 * latest fills are kept for splits anyway. This has the latest cash movements, busts and corrections, and when each
 * instrument was settled.
 */
public final class DatedPostings implements Section {
    static final int KEPT = 1 << 16;

    /** A late trade is compared with so many of its account's payments one by one. */
    private static final int MOST_PAYMENTS = 64;

    private static final int FORGOTTEN = 0;
    private static final int TRADE = 1;
    private static final int PAYMENT = 2;
    private static final int SETTLEMENT = 3;
    private static final int LATE_PAYMENT = 4;
    private static final int REDEFINITION = 5;
    private static final int STATED_PAYMENT = 6;
    private static final int DATED_TRADE = 7;
    private static final int UNDATED_TRADE = 8;

    /** A change to an account. */
    public sealed interface Posting {
        int account();

        long timeNs();

        boolean isAfter(long cutOffNs);
    }

    /**
     * A change to a holding.
     *
     * @param timeNs places it among corporate actions, so it is in the shares of this time
     * @param dated null if it states no trade date
     */
    public record Traded(
            int account,
            int book,
            int instrument,
            long millionths,
            long price,
            long timeNs,
            @Added @Nullable TradeTime dated)
            implements Posting {
        public Traded(int account, int book, int instrument, long millionths, long price, TradeTime time) {
            this(
                    account,
                    book,
                    instrument,
                    millionths,
                    price,
                    time.placedNs(),
                    time.day() == TradeDays.NONE ? null : time);
        }

        @Override
        public boolean isAfter(long cutOffNs) {
            return dated == null ? timeNs > cutOffNs : dated.isAfter(cutOffNs);
        }

        Traded opposite() {
            return new Traded(account, book, instrument, -millionths, price, timeNs, dated);
        }
    }

    /**
     * What a bust or correction booked at its trade's time. A statement from between the two times lacks it.
     *
     * @param dating null for a trade that an operator has booked late, and before version 6. The time is then that of its arrival
     */
    public record Amended(
            Traded trade, long timeNs, @Added @Nullable Dating dating) implements Posting {
        @Override
        public int account() {
            return trade.account;
        }

        @Override
        public boolean isAfter(long cutOffNs) {
            return timeNs > cutOffNs && !trade.isAfter(cutOffNs);
        }
    }

    /** Where a bust's or correction's time comes from. */
    public enum Dating {
        STATED,
        /** It stated none, so it may have been made at any time since its trade. */
        BY_ARRIVAL
    }

    /**
     * A change to cash.
     *
     * @param tradeDay for a charge, the date that its trade states, and otherwise {@link TradeDays#NONE}
     */
    public record Paid(
            int account,
            int currency,
            BigDecimal amount,
            long timeNs,
            @Nullable Purpose purpose,
            @Added long tradeDay) implements Posting {
        public Paid(int account, int currency, BigDecimal amount, long timeNs, @Nullable Purpose purpose) {
            this(account, currency, amount, timeNs, purpose, TradeDays.NONE);
        }

        @Override
        public boolean isAfter(long cutOffNs) {
            return TradeDays.isAfter(timeNs, tradeDay, cutOffNs);
        }
    }

    /** Cash from before a cut-off that an operator has booked since. A statement from between the two times may lack it. */
    public record PaidLate(Paid paid, long timeNs) implements Posting {
        @Override
        public int account() {
            return paid.account;
        }

        @Override
        public boolean isAfter(long cutOffNs) {
            return timeNs > cutOffNs || (paid.tradeDay != TradeDays.NONE && paid.isAfter(cutOffNs));
        }
    }

    private final Sections state;
    private final PostingQueue latest = new PostingQueue();

    /** Each account's last few in {@code latest} that may pay a dividend. The others are in {@code oldPayments}. */
    private final Map<Integer, Deque<Posting>> paymentsByAccount = new HashMap<>();

    public final OldPayments oldPayments = new OldPayments();

    private final Map<Integer, Long> settledNs = new TreeMap<>();
    private final Map<Integer, Long> redefinedNs = new TreeMap<>();
    private long forgottenUntilNs;

    /** The latest trade date of a charge that is no longer kept. */
    private long forgottenDay;

    /** The time that the bust or correction in hand states, which is zero if it has none. It is null between inputs, so it is not stored. */
    private @Nullable Long amendedNs;

    private @Nullable Consumer<Posting> follower;

    public DatedPostings(Sections state) {
        this.state = state;
        state.versions.onActivation(RuleChange.DATED_POSTINGS, () -> forgottenUntilNs = state.calendar.nowNs());
        state.versions.onActivation(
                RuleChange.WHAT_A_STATEMENT_MAY_INCLUDE,
                () -> latest.stream()
                        .filter(posting -> !isRecentPayment(posting))
                        .forEach(this::summarize));
    }

    /** {@link Names#UNKNOWN} for cash. */
    public static int instrumentOf(Posting posting) {
        return switch (posting) {
            case Traded trade -> trade.instrument();
            case Amended amended -> amended.trade().instrument();
            case Paid _, PaidLate _ -> Names.UNKNOWN;
        };
    }

    public long presentNs() {
        // A batch of fills has no time of its own, and may release an amendment long after a quiet shard's last epoch.
        long entryNs = state.history.isKept() ? state.progress.entryTimeNs() : 0;
        return state.cutOffs.present(Math.max(entryNs, state.calendar.bodyNs()));
    }

    /** Books a bust or correction that was made at this time, which is zero if it is not known. */
    public void amending(long madeNs, Runnable book) {
        amendedNs = madeNs;
        try {
            book.run();
        } finally {
            amendedNs = null;
        }
    }

    /** The posting for what the input in hand changes of an earlier trade. */
    public Amended amendmentOf(Traded trade) {
        if (amendedNs == null) {
            return new Amended(trade, presentNs(), null);
        }
        return amendedNs == 0
                ? new Amended(trade, presentNs(), Dating.BY_ARRIVAL)
                : new Amended(trade, amendedNs, Dating.STATED);
    }

    /** Only a replay has a follower. */
    public boolean isFollowed() {
        return follower != null;
    }

    public void traded(int account, int book, int instrument, long millionths, long price, TradeTime time) {
        if (follower != null) {
            follower.accept(new Traded(account, book, instrument, millionths, price, time));
        }
    }

    public void add(Posting posting) {
        if (follower != null) {
            follower.accept(posting);
        }
        if (state.versions.has(RuleChange.DATED_POSTINGS)) {
            keep(posting).ifPresent(this::summarize);
        }
        if (latest.size() > KEPT) {
            // Cap the time at the present, or a posting misdated in the future would make every later comparison replay
            // the files.
            Posting oldest = latest.removeFirst();
            forgottenUntilNs = Math.max(forgottenUntilNs, Math.min(oldest.timeNs(), presentNs()));
            if ((oldest instanceof PaidLate late ? late.paid : oldest) instanceof Paid charge) {
                forgottenDay = Math.max(forgottenDay, charge.tradeDay);
            }
            if (paymentOf(oldest).isPresent() && isRecentPayment(oldest)) {
                dropFirstPayment(oldest.account());
                summarize(oldest);
            }
        }
    }

    /** Returns the payment that this one has pushed out of its account's latest. */
    private Optional<Posting> keep(Posting posting) {
        latest.add(posting);
        if (paymentOf(posting).isEmpty()) {
            return Optional.empty();
        }
        Deque<Posting> payments = paymentsByAccount.computeIfAbsent(posting.account(), _ -> new ArrayDeque<>(1));
        payments.add(posting);
        return payments.size() > MOST_PAYMENTS ? Optional.of(payments.removeFirst()) : Optional.empty();
    }

    private void dropFirstPayment(int account) {
        paymentsByAccount.computeIfPresent(account, (_, all) -> {
            all.removeFirst();
            return all.isEmpty() ? null : all;
        });
    }

    /** An account may have two equal payments, so this asks for the very one. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isRecentPayment(Posting posting) {
        return newestFirst(paymentsByAccount.get(posting.account())).anyMatch(each -> each == posting);
    }

    private void summarize(Posting posting) {
        if (state.history.isKept() && !state.versions.has(RuleChange.CASH_KNOWN_BY_PURPOSE)) {
            paymentOf(posting).ifPresent(cash -> oldPayments.add(cash, presentNs()));
        }
    }

    /** Empty unless it is cash that may pay a dividend. */
    public static Optional<Payment> paymentOf(Posting posting) {
        return (posting instanceof PaidLate late ? late.paid : posting) instanceof Paid cash
                        && cash.amount.signum() != 0
                        && (cash.purpose == null || cash.purpose == Purpose.DIVIDEND)
                ? Optional.of(new Payment(cash.account, cash.currency, cash.amount, cash.timeNs, cash.purpose != null))
                : Optional.empty();
    }

    /** The account's postings that are kept, newest first. */
    public Stream<Posting> of(int account) {
        return latest.newestFirst(account);
    }

    /** They stand for all the account's cash that may pay a dividend, however old. */
    public List<Payment> paymentsOf(int account) {
        return Stream.concat(payments(newestFirst(paymentsByAccount.get(account))), oldPayments.of(account).stream())
                .toList();
    }

    /** The same for every account, from this time on. */
    public Stream<Payment> paymentsSince(long timeNs) {
        Stream<Payment> forgotten = hasAllAfter(timeNs - 1) ? Stream.empty() : oldPayments.since(timeNs);
        return Stream.concat(payments(since(timeNs)), forgotten);
    }

    private static Stream<Payment> payments(Stream<Posting> postings) {
        return postings.flatMap(posting -> paymentOf(posting).stream());
    }

    private static Stream<Posting> newestFirst(@Nullable Deque<Posting> all) {
        return all == null ? Stream.empty() : all.reversed().stream();
    }

    public void settled(int instrument) {
        if (state.versions.has(RuleChange.DATED_POSTINGS)) {
            settledNs.put(instrument, presentNs());
        }
    }

    /** Its kind, multiplier or currency has changed, so what its earlier trades paid is no longer known. */
    public void redefined(int instrument) {
        if (state.history.isKept()) {
            redefinedNs.put(instrument, presentNs());
        }
    }

    public BitSet redefinedAfter(long cutOffNs) {
        BitSet instruments = new BitSet();
        redefinedNs.forEach((id, timeNs) -> instruments.set(id, timeNs > cutOffNs));
        return instruments;
    }

    /** Drops these instruments' settlements and amendments, and returns the latest time among them. */
    public long forget(BitSet instruments) {
        long latestNs = 0;
        for (int id = instruments.nextSetBit(0); id >= 0; id = instruments.nextSetBit(id + 1)) {
            latestNs = Math.max(latestNs, Objects.requireNonNullElse(settledNs.remove(id), 0L));
            redefinedNs.remove(id);
        }
        Predicate<Posting> concerned =
                posting -> posting instanceof Amended amended && instruments.get(amended.trade.instrument);
        latestNs = latest.stream().filter(concerned).mapToLong(Posting::timeNs).reduce(latestNs, Math::max);
        latest.removeIf(concerned);
        return latestNs;
    }

    boolean hasAllAfter(long timeNs) {
        return forgottenUntilNs <= timeNs;
    }

    /** Those that are kept, and are dated at this time or later. */
    public Stream<Posting> since(long timeNs) {
        return latest.stream().filter(posting -> posting.timeNs() >= timeNs);
    }

    public Map<Integer, Long> settlementTimes() {
        return new TreeMap<>(settledNs);
    }

    /** Hands over all that is after the cut-off, on any thread and later. Null if some of that is no longer kept. */
    @Nullable
    public Consumer<Consumer<Posting>> after(long cutOffNs) {
        long forgottenNs = state.versions.has(RuleChange.DATED_POSTINGS) ? forgottenUntilNs : state.calendar.nowNs();
        long placedNs = TradeDays.placedByCutOff(forgottenNs, forgottenDay, cutOffNs);
        if (Math.max(forgottenNs, placedNs) > cutOffNs || !state.recentFills.hasAllAfter(cutOffNs)) {
            return null;
        }
        List<Posting> others = List.copyOf(latest);
        Consumer<BiConsumer<RecentFills.Trade, TradeTime>> fills = state.recentFills.copyAfter(cutOffNs);
        return sink -> {
            fills.accept((fill, time) -> sink.accept(
                    new Traded(fill.account(), fill.book(), fill.instrument(), fill.millionths(), fill.price(), time)));
            others.stream().filter(posting -> posting.isAfter(cutOffNs)).forEach(sink);
        };
    }

    public void follow(Consumer<Posting> sink) {
        follower = sink;
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> first = new ArrayList<>();
        long forgottenNs = forgottenUntilNs;
        long day = forgottenDay;
        if (forgottenNs != 0 || day != TradeDays.NONE) {
            first.add(out -> writeDay(day, out.u8(FORGOTTEN).i64(forgottenNs)));
        }
        settledNs.forEach(
                (id, timeNs) -> first.add(out -> out.u8(SETTLEMENT).varint(id).i64(timeNs)));
        redefinedNs.forEach(
                (id, timeNs) -> first.add(out -> out.u8(REDEFINITION).varint(id).i64(timeNs)));
        List<Posting> postings = List.copyOf(latest);
        return new Items(first.size() + postings.size(), (out, index) -> {
            if (index < first.size()) {
                first.get(index).accept(out);
            } else {
                write(postings.get(index - first.size()), out);
            }
        });
    }

    private static void write(Posting posting, ByteWriter out) {
        switch (posting) {
            case Amended(Traded trade, long timeNs, Dating dating) -> {
                out.u8(dating == null ? TRADE : dating == Dating.STATED ? DATED_TRADE : UNDATED_TRADE)
                        .varint(trade.account)
                        .varint(trade.book)
                        .varint(trade.instrument)
                        .signed(trade.millionths)
                        .signed(trade.price)
                        .i64(trade.timeNs)
                        .i64(timeNs);
                if (trade.dated != null) {
                    out.i64(trade.dated.madeNs()).varint(trade.dated.day());
                }
            }
            case Paid paid -> {
                (paid.purpose == null ? out.u8(PAYMENT) : out.u8(STATED_PAYMENT).string(paid.purpose.name()))
                        .varint(paid.account)
                        .signed(paid.currency)
                        .bytes(paid.amount
                                .setScale(Decimals.PLACES)
                                .unscaledValue()
                                .toByteArray())
                        .i64(paid.timeNs);
                writeDay(paid.tradeDay, out);
            }
            case PaidLate late -> write(late.paid, out.u8(LATE_PAYMENT).i64(late.timeNs));
            case Traded _ -> throw new IllegalArgumentException("fills are kept elsewhere");
        }
    }

    private static void writeDay(long day, ByteWriter out) {
        if (day != TradeDays.NONE) {
            out.varint(day);
        }
    }

    private static long readDay(ByteReader in) {
        return in.remaining() > 0 ? in.varint() : TradeDays.NONE;
    }

    @Override
    public void restore(ByteReader in) {
        int tag = in.u8();
        switch (tag) {
            case FORGOTTEN -> {
                forgottenUntilNs = in.i64();
                forgottenDay = readDay(in);
            }
            case SETTLEMENT -> settledNs.put((int) in.varint(), in.i64());
            case REDEFINITION -> redefinedNs.put((int) in.varint(), in.i64());
            case TRADE, DATED_TRADE, UNDATED_TRADE -> keep(readAmended(tag, in));
            case LATE_PAYMENT -> {
                long timeNs = in.i64();
                keep(new PaidLate(readPaid(in.u8(), in), timeNs));
            }
            default -> keep(readPaid(tag, in));
        }
    }

    private static Amended readAmended(int tag, ByteReader in) {
        int account = (int) in.varint();
        int book = (int) in.varint();
        int instrument = (int) in.varint();
        long millionths = in.signed();
        long price = in.signed();
        long placedNs = in.i64();
        long timeNs = in.i64();
        TradeTime time = in.remaining() > 0 ? new TradeTime(in.i64(), in.varint(), placedNs) : TradeTime.at(placedNs);
        return new Amended(
                new Traded(account, book, instrument, millionths, price, time),
                timeNs,
                tag == TRADE ? null : tag == DATED_TRADE ? Dating.STATED : Dating.BY_ARRIVAL);
    }

    private static Paid readPaid(int tag, ByteReader in) {
        Purpose purpose = tag == STATED_PAYMENT ? Purpose.valueOf(in.string()) : null;
        return new Paid(
                (int) in.varint(),
                (int) in.signed(),
                new BigDecimal(new BigInteger(in.bytes()), Decimals.PLACES),
                in.i64(),
                purpose,
                readDay(in));
    }
}
