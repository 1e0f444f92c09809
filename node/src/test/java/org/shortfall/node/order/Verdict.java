package org.shortfall.node.order;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.shortfall.model.Reason;

/** The property, for one account of one run. */
record Verdict(String account, Kind kind, String why) {
    enum Kind {
        RIGHT,
        FLAGGED,
        REFUSED,
        /** Its figures are wrong, and it has no excuse, or it lacks a flag that is due. */
        WRONG,
        /** It was flagged, or an input was refused, in the manual's order. */
        NOISY,
        THROWN;

        boolean fails() {
            return compareTo(WRONG) >= 0;
        }
    }

    /** The week is also run in the manual's order, and a failure there comes first. */
    static List<Verdict> of(Week week) {
        try {
            Run inOrder = new Run(week.inManualOrder());
            List<Verdict> first = inManualOrder(inOrder);
            return first.stream().anyMatch(verdict -> verdict.kind.fails()) ? first : of(new Run(week), inOrder);
        } catch (RuntimeException | AssertionError e) {
            return List.of(thrown(e));
        }
    }

    static Verdict thrown(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        return new Verdict("", Kind.THROWN, cause + " at " + cause.getStackTrace()[0]);
    }

    /**
     * An amendment with no time, or after a break, must flag an account whose statement has its trade, and an account must have exactly the
     * {@link DividendDoubts} that are due. The figures are compared all the same.
     */
    static List<Verdict> inManualOrder(Run run) {
        BiPredicate<String, Reason> isDue = (account, reason) -> DividendDoubts.isOne(reason)
                || (reason.cause() == Reason.Cause.BUST_AFTER_STATEMENT
                        && (run.week.has(Week.Trait.UNDATED_AMENDMENTS)
                                || new DividendDoubts(run, account).breakPrecedesAnAmendment()));
        List<Verdict> verdicts = new ArrayList<>();
        for (Verdict verdict : of(run, run, isDue)) {
            boolean isExcused = verdict.kind == Kind.FLAGGED || verdict.kind == Kind.REFUSED;
            verdicts.add(
                    isExcused
                            ? new Verdict(verdict.account, Kind.NOISY, verdict.why)
                            : verdict.requiringDueDoubts(run));
        }
        run.refused.values().stream().sorted().forEach(cause -> verdicts.add(new Verdict("", Kind.NOISY, cause)));
        return verdicts;
    }

    private Verdict requiringDueDoubts(Run run) {
        DividendDoubts doubts = new DividendDoubts(run, account);
        return kind.fails() || doubts.raised().equals(doubts.due())
                ? this
                : new Verdict(
                        account,
                        doubts.raised().containsAll(doubts.due()) ? Kind.NOISY : Kind.WRONG,
                        "its doubts are %s, not %s".formatted(doubts.raised(), doubts.due()));
    }

    /** A doubt about a dividend excuses only an account whose shares may have come by a statement. */
    static List<Verdict> of(Run run, Run inOrder) {
        return of(run, inOrder, (account, reason) -> switch (reason.cause()) {
            case DIVIDEND_IN_OPENING -> true;
            case DIVIDEND_ON_STATED_SHARES -> !run.withStatedShares.contains(account);
            default -> false;
        });
    }

    /** Where the model gives no requirement, it must be that of the run in the manual's order. */
    private static List<Verdict> of(Run run, Run inOrder, BiPredicate<String, Reason> excusesNothing) {
        List<Verdict> verdicts = new ArrayList<>();
        run.endings.forEach((account, ending) -> {
            Figures right = new DividendDoubts(run, account).figures();
            if (right.requirement() == null) {
                right = right.withRequirement(
                        inOrder.endings.get(account).figures().requirement());
            }
            List<String> differences = ending.figures().differencesFrom(right);
            List<Reason> doubts = ending.margin().reasons();
            if (ending.margin().incomplete()
                    && (doubts.isEmpty()
                            || !doubts.stream().allMatch(reason -> excusesNothing.test(account, reason)))) {
                List<String> reasons = doubts.stream().map(Reason::message).toList();
                verdicts.add(new Verdict(account, Kind.FLAGGED, String.join("; ", reasons)));
            } else if (differences.isEmpty()) {
                verdicts.add(new Verdict(account, Kind.RIGHT, ""));
            } else if (ending.refusal() != null) {
                verdicts.add(new Verdict(account, Kind.REFUSED, ending.refusal()));
            } else {
                verdicts.add(new Verdict(account, Kind.WRONG, String.join("; ", differences)));
            }
        });
        return verdicts;
    }
}
