package org.shortfall.model;

import java.time.LocalDate;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A trade, bust or correction was reported and could not be booked. Its account is incomplete until a report with this
 * identity is saved, or an operator dismisses the doubt. Whatever is not known is null or empty, and text that is too
 * long is cut, so that no report is too malformed to be mentioned.
 *
 * @param account need not be defined. If it is empty, the report opens a {@link SourceGap}
 * @param cause why it was not booked. Without an {@code execId}, only this tells one report from another
 * @param figures those of a trade, by which another trade with its identity is told from it
 */
public record UnbookedReport(
        String source,
        @Nullable LocalDate tradeDate,
        String execId,
        String account,
        @Nullable Side side,
        String instrument,
        String cause,

        @Added(since = Version.V7, dispensable = true) @Nullable
        ReportedFigures figures)
        implements Input.ForAccount {
    public UnbookedReport {
        Limits.name("source", source);
        execId = cut(execId);
        account = cut(account);
        Reason text = Reason.of(Reason.Cause.REJECTED_REPORT)
                .withInstrument(instrument)
                .withDetail(cause);
        instrument = text.instrument();
        cause = text.detail();
    }

    public UnbookedReport(
            String source,
            @Nullable LocalDate tradeDate,
            String execId,
            String account,
            @Nullable Side side,
            String instrument,
            String cause) {
        this(source, tradeDate, execId, account, side, instrument, cause, null);
    }

    /** The same doubt, for the account that has the trade which the report amends. */
    public UnbookedReport forHolderOf(ExecutionId trade) {
        return new UnbookedReport(trade.source(), trade.tradeDate(), execId, trade.account(), trade.side(), "", cause);
    }

    public Reason reason() {
        String known = Stream.of(side == null ? "" : side.name(), tradeDate == null ? "" : tradeDate.toString())
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", "))
                .toLowerCase(Locale.ROOT);
        String report = (execId.isEmpty() ? "a report" : "execution " + execId) + " of source " + source
                + (known.isEmpty() ? "" : " (" + known + ")");
        return new Reason(Reason.Cause.REJECTED_REPORT, instrument, "", report, cause);
    }

    static String cut(String name) {
        if (name.length() <= Limits.MAX_NAME_LENGTH) {
            return name;
        }
        boolean splitsPair = Character.isHighSurrogate(name.charAt(Limits.MAX_NAME_LENGTH - 1));
        return name.substring(0, Limits.MAX_NAME_LENGTH - (splitsPair ? 1 : 0));
    }
}
