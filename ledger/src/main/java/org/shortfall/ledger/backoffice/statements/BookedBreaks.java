package org.shortfall.ledger.backoffice.statements;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Quantity;
import org.shortfall.model.RuleChange;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * What recent statements changed in each account's positions and cash. A bust has no time of its own, so such a change is the
 * only sign that a statement already allowed for a bust which reached the shard later.
 */
public final class BookedBreaks {
    private static final long KEPT_NS =
            Duration.ofDays(ExecutionId.KEPT_TRADE_DATES).toNanos();

    /** Other trades in the same holding may have been missed too, and have hidden most of a bust. */
    private static final int LEAST_PART_OF_A_HOLDING = 10;

    private static final BigDecimal LARGEST = BigDecimal.valueOf(Long.MAX_VALUE);

    /** The instrument of a line that gives the size of the cash breaks in USD, or zero if that is not known. */
    private static final int CASH = Integer.MAX_VALUE;

    /** The instrument of a line from whose time on every statement's breaks are kept. It is an earlier cut-off, or the opening. */
    private static final int KEPT_SINCE = CASH - 1;

    public record Line(long cutOffNs, int instrument, long millionths) {}

    /** An account that had no trade at its cut-off has no entry, so a statement that opens a whole firm keeps nothing. */
    public final ByAccount<List<Line>> lines = new ByAccount<>(BookedBreaks::write, BookedBreaks::read);

    private final Sections state;

    public BookedBreaks(Sections state) {
        this.state = state;
    }

    void closed(int account, long cutOffNs) {
        if (state.accounts.isDefined(account) && !state.newAccounts.contains(account)) {
            Stream<Line> kept = of(account).filter(line -> line.cutOffNs > cutOffNs - KEPT_NS);
            long previousNs = Math.max(state.cutOffs.of(account).cashNs(), state.undated.loadedNs(account));
            if (previousNs != 0 && state.versions.has(RuleChange.ACCRUED_DIVIDENDS)) {
                kept = Stream.concat(kept, Stream.of(new Line(previousNs, KEPT_SINCE, 0)));
            }
            lines.put(account, kept.toList());
        }
    }

    /** The sum of the sizes of the cash breaks since this time, for each account whose statements show it. */
    public Map<Integer, BigDecimal> ofCashSince(long timeNs, int currency) {
        Map<Integer, BigDecimal> sizes = new HashMap<>();
        BigDecimal rate = inDollars(currency, BigDecimal.ONE);
        for (int account = 0; account < state.names.accounts().size() && rate.signum() > 0; account++) {
            if (!state.cutOffs.coversCash(account, timeNs)
                    || of(account).noneMatch(line -> line.instrument == KEPT_SINCE && line.cutOffNs < timeNs)) {
                continue;
            }
            List<BigDecimal> since = of(account)
                    .filter(line -> line.instrument == CASH && line.cutOffNs >= timeNs)
                    .map(line -> Quantity.toBigDecimal(line.millionths))
                    .toList();
            if (since.stream().allMatch(size -> size.signum() != 0)) {
                BigDecimal dollars = since.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
                sizes.put(account, dollars.divide(rate, Decimals.PLACES, RoundingMode.UP));
            }
        }
        return sizes;
    }

    void booked(int account, StatementAdjustment adjustment) {
        if (lines.get(account) != null) {
            Stream<Line> added = adjustment.positions().stream()
                    .filter(line -> line.change().signum() != 0)
                    .map(line -> new Line(
                            adjustment.cutOffNs(),
                            state.names.instruments().idAt(line.instrument(), adjustment.cutOffNs()),
                            line.change().millionths()));
            if (state.versions.has(RuleChange.AMENDMENTS_AFTER_BREAKS)
                    && !adjustment.cash().isEmpty()) {
                added = Stream.concat(added, Stream.of(new Line(adjustment.cutOffNs(), CASH, sizeOfCash(adjustment))));
            }
            lines.put(account, Stream.concat(of(account), added).toList());
        }
    }

    /** Whether a statement since a trade's time has moved its holding by at least this much, in this direction. */
    boolean include(int account, int instrument, long millionths, long tradeNs) {
        return of(account)
                .anyMatch(line -> line.cutOffNs >= tradeNs
                        && state.names.instruments().survivor(line.instrument) == instrument
                        && Long.signum(line.millionths) == Long.signum(millionths)
                        && Math.abs(line.millionths) >= Math.abs(millionths));
    }

    /** The same, by any amount and either way. */
    public boolean moved(int account, int instrument, long tradeNs) {
        int survivor = state.names.instruments().survivor(instrument);
        return include(account, survivor, 1, tradeNs) || include(account, survivor, -1, tradeNs);
    }

    /**
     * Whether a statement since a trade's time has booked a break that is large enough to include a change to it. A break
     * is the net of all differences, such as a commission, so it need not be as large as the change.
     *
     * @param millionths what the change adds to the holding
     * @param dollars what it adds to cash
     */
    boolean mayInclude(int account, int instrument, long millionths, BigDecimal dollars, long tradeNs) {
        boolean isBySize = state.versions.has(RuleChange.BREAKS_BY_SIZE);
        long cash = millionthsOf(dollars);
        Predicate<Line> isLargeEnough = line -> line.instrument == CASH
                ? cash != 0 && (line.millionths == 0 || line.millionths > cash / 2)
                : millionths != 0
                        && state.names.instruments().survivor(line.instrument) == instrument
                        && Math.abs(line.millionths) > Math.abs(millionths) / LEAST_PART_OF_A_HOLDING;
        return state.versions.has(RuleChange.AMENDMENTS_AFTER_BREAKS)
                && of(account).anyMatch(line -> line.cutOffNs >= tradeNs && (!isBySize || isLargeEnough.test(line)));
    }

    public IntStream accountsWithBreaksIn(int instrument) {
        return IntStream.range(0, state.names.accounts().size())
                .filter(account -> state.accounts.isDefined(account)
                        && of(account).anyMatch(line -> line.instrument == instrument));
    }

    BigDecimal inDollars(int currency, BigDecimal amount) {
        return currency == Terms.USD
                ? amount
                : amount.multiply(Decimals.toBigDecimal(state.adjustments.marketMark(currency)));
    }

    private long sizeOfCash(StatementAdjustment adjustment) {
        return !state.versions.has(RuleChange.BREAKS_BY_SIZE)
                ? 0
                : millionthsOf(adjustment.cash().stream()
                        .map(line -> inDollars(
                                state.instruments.currencyId(line.currency()),
                                line.change().abs()))
                        .reduce(BigDecimal.ZERO, BigDecimal::add));
    }

    private static long millionthsOf(BigDecimal dollars) {
        return dollars.abs()
                .movePointRight(Quantity.PLACES)
                .setScale(0, RoundingMode.UP)
                .min(LARGEST)
                .longValueExact();
    }

    private Stream<Line> of(int account) {
        return Objects.requireNonNullElse(lines.get(account), List.<Line>of()).stream();
    }

    private static void write(List<Line> lines, ByteWriter out) {
        out.varint(lines.size());
        lines.forEach(line -> out.varint(line.cutOffNs).varint(line.instrument).signed(line.millionths));
    }

    private static List<Line> read(ByteReader in) {
        long count = in.varint();
        return Stream.generate(() -> new Line(in.varint(), (int) in.varint(), in.signed()))
                .limit(count)
                .toList();
    }
}
