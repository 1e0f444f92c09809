package org.shortfall.fix.reports;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Quantity;
import org.shortfall.model.SourceGap;
import org.shortfall.model.UnbookedAmendment;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.UnknownTime;

/**
 * What a message says. It has notices, or a refusal with its doubts, or neither if it reports no trade.
 *
 * @param type its MsgType
 * @param givenId its ExecID or TradeReportID as sent, or empty
 * @param claims what it states of instruments that are not defined
 * @param refs the names that a refused bust or correction gives its trade
 * @param extras one for each notice
 * @param amends null unless it is a bust or a correction
 *
 * @param refused the trades that it reports, if it is refused
 * @param text the message, if it must be read again once its trade is found; otherwise empty
 */
record Meaning(
        String type,
        String givenId,
        List<Notice> notices,
        String refusal,
        List<UnbookedReport> doubts,
        Map<String, String> claims,
        List<String> refs,
        List<UnknownTime> unknownTimes,
        List<Extras> extras,
        @Nullable Amends amends,

        List<Refused> refused,
        String text) {
    /** Its size is null if that can't be read. */
    record Refused(ExecutionId id, String symbol, @Nullable Quantity size) {}

    /** See {@link UnbookedAmendment}. */
    record Amends(@Nullable LocalDate madeOn, String content) {}

    boolean reportsNoTrade() {
        return notices.isEmpty() && refusal.isEmpty();
    }

    /** Those whose earlier reports it depends on. The empty name stands for none, as it does in a doubt. */
    Set<String> accounts() {
        Set<String> named = Stream.concat(
                        doubts.stream().map(UnbookedReport::account),
                        notices.stream().map(notice -> switch (notice) {
                            case Notice.Traded it -> it.execution().account();
                            case Notice.Spread it -> it.id().account();
                            case Notice.OrderTotal it -> it.summary().account();
                            case Notice.Amended it -> it.target().id().account();
                            case Notice.SpreadAmended it -> it.target().id().account();
                        }))
                .collect(Collectors.toSet());
        return named.isEmpty() ? Set.of("") : named;
    }

    /** What to journal for a doubt that it leaves. */
    Input journaled(Input note) {
        if (amends == null || !(note instanceof UnbookedReport doubt)) {
            return SourceGap.ifNamesNoAccount(note);
        }
        if (!doubt.account().isEmpty() || !refs.isEmpty()) {
            return new UnbookedAmendment(doubt, amends.madeOn, amends.content);
        }
        // Neither its account nor its trade is known. It may have its trade's ExecID, so no booking under that may end
        // the doubt.
        String cause = "%s (%s): %s".formatted(doubt.execId(), amends.content, doubt.cause());
        return SourceGap.ifNamesNoAccount(new UnbookedReport(
                doubt.source(), doubt.tradeDate(), "", "", doubt.side(), doubt.instrument(), cause.strip()));
    }
}
