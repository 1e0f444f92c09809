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
        /** Its figures are wrong, and it has no excuse. */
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

    /** Whether the week's inputs leave this in doubt in any order. The figures must be right all the same. */
    private static boolean isDue(Week week, String account, Reason reason) {
        return switch (reason.cause()) {
            case BUST_AFTER_STATEMENT -> week.has(Week.Trait.UNDATED_AMENDMENTS);

            case DIVIDEND_ON_STATED_SHARES -> week.events().stream().anyMatch(event -> isNeverSent(event, account));
            default -> false;
        };
    }

    /** No input says whether such an account is owed the dividend, so no order of them can spare it a flag. */
    private static boolean opensExDividend(Week week, String account) {
        return week.events().stream()
                .anyMatch(event -> event instanceof Event.Opening opening
                        && opening.account().equals(account)
                        && week.events().stream()
                                .anyMatch(other -> other instanceof Event.Dividend dividend
                                        && dividend.time() <= opening.time()
                                        && mayHold(week, opening, dividend.stock())));
    }

    private static boolean mayHold(Week week, Event.Opening opening, String stock) {
        return opening.positions().containsKey(stock)
                || week.events().stream()
                        .anyMatch(event -> event instanceof Event.Trade trade
                                && trade.time() <= opening.time()
                                && trade.account().equals(opening.account())
                                && trade.instrument().equals(stock));
    }

    private static boolean isNeverSent(Event event, String account) {
        return switch (event) {
            case Event.Cash cash ->
                cash.route() == Event.Route.STATEMENT && cash.account().equals(account);
            case Event.Trade trade ->
                trade.route() == Event.Route.STATEMENT && trade.account().equals(account);
            default -> false;
        };
    }

    static List<Verdict> inManualOrder(Run run) {

        List<Verdict> verdicts = new ArrayList<>();
        for (Verdict verdict : of(run, run, (account, reason) -> isDue(run.week, account, reason))) {
            boolean isExcused = (verdict.kind == Kind.FLAGGED && !opensExDividend(run.week, verdict.account))
                    || verdict.kind == Kind.REFUSED;
            verdicts.add(isExcused ? new Verdict(verdict.account, Kind.NOISY, verdict.why) : verdict);
        }
        run.refused.values().stream().sorted().forEach(cause -> verdicts.add(new Verdict("", Kind.NOISY, cause)));
        return verdicts;
    }

    static List<Verdict> of(Run run, Run inOrder) {
        return of(run, inOrder, (_, _) -> false);
    }

    /** Where the model gives no requirement, it must be that of the run in the manual's order. */
    private static List<Verdict> of(Run run, Run inOrder, BiPredicate<String, Reason> excusesNothing) {
        List<Verdict> verdicts = new ArrayList<>();
        run.endings.forEach((account, ending) -> {
            Figures right = run.author.model.figures(account);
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
