package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Quantity;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.ReportedFigures;

/** What a message says to one account, as far as that does not depend on earlier messages. */
sealed interface Notice {
    /** Its fills, if it reports a new trade that has other names than its ExecID. */
    default List<CapturedFill> captured() {
        return switch (this) {
            case Traded traded
            when traded.capture != null -> List.of(new CapturedFill(traded.capture, traded.execution));
            case Spread spread
            when spread.capture != null ->
                spread.legs.stream()
                        .map(leg -> new CapturedFill(Objects.requireNonNull(spread.capture), leg))
                        .toList();
            default -> List.of();
        };
    }

    /**
     * One fill.
     *
     * @param order empty if it names none
     * @param isLeg it says that it is a leg of a spread
     */
    record Traded(
            Execution execution,
            String order,
            boolean isLeg,
            @Nullable Capture capture) implements Notice {}

    /**
     * The summary of a spread's fill.
     *
     * @param legs its {@link OrderSummary} if its legs are reported by themselves. Otherwise empty unless it gives every leg's figures
     * @param lots its own quantity, or zero if that is not known
     * @param legsApart the fills that are due in its account, if its legs are reported by themselves
     * @param flaw why the figures that it gives can't be booked; otherwise empty
     * @param legAccounts the other accounts that its legs name
     */
    record Spread(
            ExecutionId id,
            String order,
            long timeNs,
            List<Execution> legs,
            BigDecimal lots,
            List<ReportDetails.DueLeg> legsApart,
            String flaw,
            List<String> legAccounts,
            @Nullable Capture capture)
            implements Notice {}

    /** A report of no trade that states all the charges of an order's fills. */
    record OrderTotal(Execution summary, String order, ReportedFigures subject) implements Notice {}

    /**
     * What a trade capture says of itself, or an ExecutionReport that gives a TradeID.
     *
     * @param execId the name of its trade
     * @param reportId empty for an ExecutionReport, as is {@code alias}
     * @param alias the name by which later captures refer to this one
     * @param tradeId empty if it gives none
     * @param earlier the names of an earlier capture that it refers to
     * @param isBareRepeat it says that its trade was reported before, and gives no ExecID
     */
    record Capture(
            String execId,
            String reportId,
            String alias,
            String tradeId,
            List<String> earlier,
            boolean isBareRepeat,
            boolean isTimed) {}

    /**
     * A correction, or with no figures a bust.
     *
     * @param needsItsTrade its figures depend on the instrument that was traded, which it does not name
     */
    record Amended(Target target, @Nullable Figures figures, boolean needsItsTrade) implements Notice {}

    /**
     * The same for all the legs of a summary.
     *
     * @param lots the summary's own quantity, or zero if it states none, or if a bust's legs follow from it
     * @param named what a bust's legs state, even if they can't be read as fills
     * @param legsApart as for a {@link Spread}
     */
    record SpreadAmended(
            Target target,
            boolean isBust,
            List<Execution> legs,
            BigDecimal lots,
            List<BustedLegs.Named> named,
            List<ReportDetails.DueLeg> legsApart)
            implements Notice {}

    /** What a correction gives its trade. The instrument is empty if it stays. */
    record Figures(String instrument, Quantity size, long price) {}

    /**
     * How a bust or correction names its trade.
     *
     * @param id its own identity, whose date is a guess unless {@code isDated}
     * @param isNamedByContent it is a correction with no id of its own, which may bring back an earlier one's figures, and it
     *     shows when it was first sent
     * @param sentNs see {@link Heading#sentNs}
     * @param isTimed it has a TransactTime
     */
    record Target(
            ExecutionId id,
            List<String> refs,
            boolean isDated,
            long timeNs,
            boolean isCapture,
            boolean isNamedByContent,
            long sentNs,
            boolean isTimed) {
        public Target {
            refs.forEach(id::withExecId);
        }

        /**
         * When a correction was made. Many repeat their trade's time, as a capture is meant to, and then the order of sending decides.
         * The shard flags the account if that matters.
         *
         * @param tradeNs zero if it is not known
         */
        long madeNs(long tradeNs) {
            return hasOwnTime(tradeNs) ? timeNs : Math.max(timeNs, sentNs);
        }

        boolean hasOwnTime(long tradeNs) {
            return isTimed && !repeatsTimeOf(tradeNs);
        }

        private boolean repeatsTimeOf(long tradeNs) {
            return tradeNs == 0 ? isCapture : timeNs <= tradeNs;
        }
    }
}
