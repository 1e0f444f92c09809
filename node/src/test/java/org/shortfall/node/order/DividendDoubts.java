package org.shortfall.node.order;

import static java.util.Comparator.comparingInt;
import static org.shortfall.model.Reason.Cause.DIVIDEND_IN_OPENING;
import static org.shortfall.model.Reason.Cause.DIVIDEND_ON_STATED_SHARES;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.shortfall.model.Reason;

/** The two doubts about unpaid dividends that no order of inputs can spare an account, as docs/second-day.md states them. */
record DividendDoubts(Run run, String account) {
    static boolean isOne(Reason reason) {
        return reason.cause() == DIVIDEND_IN_OPENING || reason.cause() == DIVIDEND_ON_STATED_SHARES;
    }

    Set<String> raised() {
        return run.endings.get(account).margin().reasons().stream()
                .filter(DividendDoubts::isOne)
                .map(reason -> reason.cause() + " for " + reason.input())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Those that the account must end with in the manual's order. */
    Set<String> due() {
        Set<String> due = new TreeSet<>();
        own().openedWith.stream()
                .filter(this::isUnpaid)
                // Lots that cancel out accrue nothing, so after a statement the account is like one that held none.
                .filter(dividend -> !own().openedFlat.contains(dividend)
                        || run.statementsOf(account).isEmpty())
                .forEach(dividend -> due.add(name(DIVIDEND_IN_OPENING, dividend)));
        int previous = 0;
        for (Run.Booked statement : run.statementsOf(account)) {
            int since = previous;
            for (String currency : mayBreak() ? statement.cashBreaks() : Set.<String>of()) {
                run.author.model.dividends.stream()
                        .filter(dividend -> dividend.time > since && dividend.time <= statement.time())
                        .filter(dividend -> dividend.stock.currency.equals(currency) && isUnpaid(dividend))
                        .max(comparingInt(dividend -> dividend.paidAt))
                        .ifPresent(dividend -> due.add(name(DIVIDEND_ON_STATED_SHARES, dividend)));
            }
            previous = statement.time();
        }
        return due;
    }

    /** From the first statement until its pay date, a dividend from before the opening counts on the opening's quantity. */
    Figures figures() {
        return run.author.model.figures(
                account, dividend -> !run.statementsOf(account).isEmpty() && isUnpaid(dividend));
    }

    /** A break that nothing explains makes no doubt due. */
    private boolean mayBreak() {
        return run.author.lastUnreported.containsKey(account) || isMisjudged();
    }

    /** Whether a break that comes of a misjudged dividend lies between a trade and its amendment. */
    boolean breakPrecedesAnAmendment() {
        return isMisjudged()
                && run.statementsOf(account).stream()
                        .filter(statement -> !statement.cashBreaks().isEmpty())
                        .anyMatch(statement -> run.author.isAmendedAcross(account, statement.time()));
    }

    private boolean isMisjudged() {
        return own().misjudged.values().stream().anyMatch(amount -> amount.signum() != 0);
    }

    private boolean isUnpaid(Model.Dividend dividend) {
        return run.statementsOf(account).stream().allMatch(statement -> statement.time() < dividend.paidAt);
    }

    private Model.Account own() {
        return run.author.model.account(account);
    }

    private static String name(Reason.Cause cause, Model.Dividend dividend) {
        return cause + " for the action of " + When.instant(dividend.time);
    }
}
