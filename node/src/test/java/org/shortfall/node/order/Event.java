package org.shortfall.node.order;

import java.util.Map;

/**
 * Something that happens at a broker, in a minute of its own. It states no price, and no symbol that can change: {@link Author}
 * works those out from what came before, so any event can be left out and the rest still make sense.
 */
sealed interface Event {
    int time();

    /** How the cluster hears of a trade or a cash movement. */
    enum Route {
        NUMBERED,
        EXECUTION,
        /** Its own report is lost, so only the next statement has it. */
        STATEMENT
    }

    record Opening(int time, String account, int cash, int euros, Map<String, Integer> positions) implements Event {}

    /** Its price is {@code offMark} thousandths from the market's. */
    record Trade(int time, String account, String book, String instrument, int quantity, int offMark, Route route)
            implements Event {}

    /** A correction to this share of the trade's size, or with 0 a bust. It names the trade or its last correction. */
    record Amendment(int time, int tradeTime, int percent, int offPrice, boolean namesCorrection) implements Event {}

    record Cash(int time, String account, String currency, int amount, Route route) implements Event {}

    record Statement(int time, String account) implements Event {}

    /** It comes in a file, and perhaps from a live feed as well. */
    record Price(int time, String instrument, int move, boolean byFeed) implements Event {}

    record Split(int time, String stock, int newShares, int oldShares) implements Event {}

    /** Statements lack it until it is paid. */
    record Dividend(int time, String stock, int thousandthsOfMark, int paidAfterDays, boolean isSpecial)
            implements Event {
        Dividend(int time, String stock, int thousandthsOfMark, int paidAfterDays) {
            this(time, stock, thousandthsOfMark, paidAfterDays, false);
        }
    }

    /** A vendor sends a dividend that there is not, and takes it back. */
    record FalseDividend(int time, String stock) implements Event {}

    /** A vendor announces a split for an hour later, and withdraws it. */
    record FalseSplit(int time, String stock) implements Event {}

    record Renaming(int time, String stock) implements Event {}

    /** The bank reports the payment of the dividend that was due then, as cash. */
    record Payment(int time, int dueTime) implements Event {}

    record StockMerger(int time, String target, String buyer) implements Event {}

    record CashMerger(int time, String stock) implements Event {}

    /** An early exercise or assignment of this share of a holding. */
    record Exercise(int time, String account, String option, int percent) implements Event {}

    /** An option that is in the money is delivered to every holder, unless it settles in cash. */
    record Expiry(int time, String instrument, boolean inCash) implements Event {}
}
