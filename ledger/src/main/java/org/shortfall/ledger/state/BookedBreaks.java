package org.shortfall.ledger.state;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.RuleChange;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * What recent statements changed in each account's positions and cash. A bust has no time of its own, so such a change is the
 * only sign that a statement already allowed for a bust which reached the shard later.
 */
final class BookedBreaks {
    private static final long KEPT_NS =
            Duration.ofDays(ExecutionId.KEPT_TRADE_DATES).toNanos();

    /** The instrument of a line that says only that some balance was adjusted. */
    private static final int CASH = Integer.MAX_VALUE;

    record Line(long cutOffNs, int instrument, long millionths) {}

    /** An account that had no trade at its cut-off has no entry, so a statement that opens a whole firm keeps nothing. */
    final ByAccount<List<Line>> lines = new ByAccount<>(BookedBreaks::write, BookedBreaks::read);

    private final Sections state;

    BookedBreaks(Sections state) {
        this.state = state;
    }

    void closed(int account, long cutOffNs) {
        if (state.accounts.isDefined(account) && !state.newAccounts.contains(account)) {
            lines.put(
                    account,
                    of(account)
                            .filter(line -> line.cutOffNs > cutOffNs - KEPT_NS)
                            .toList());
        }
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
                added = Stream.concat(added, Stream.of(new Line(adjustment.cutOffNs(), CASH, 0)));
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

    /** A break may be the net of a bust and of other differences, so one of any size or kind may hide it. */
    boolean anySince(int account, long tradeNs) {
        return state.versions.has(RuleChange.AMENDMENTS_AFTER_BREAKS)
                && of(account).anyMatch(line -> line.cutOffNs >= tradeNs);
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
