package org.shortfall.ledger;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.Reason;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** Plays epochs into a {@link PortfolioDesk}, and restores a snapshot after each unless told not to. */
record FeedDesk(PortfolioDesk market, boolean restarts) {
    FeedDesk(PortfolioDesk market) {
        this(market, true);
    }

    /** Each step is a wait in seconds, or an epoch a second later in which the feed names and prices some instruments. */
    void play(String steps) {
        for (String step : steps.split("; ", -1)) {
            boolean isWait = !step.contains("=");
            market.nowS += isWait ? Long.parseLong(step) : 1;
            epoch(isWait ? "" : step, market.nowS);
        }
    }

    /** Each mark is written {@code INSTRUMENT=PRICE}, in the order of their definitions. */
    void epoch(String prices, long tickedS) {
        Marks.Builder marks = new Marks.Builder(2);
        List<Integer> named = new ArrayList<>();
        for (String mark : prices.isEmpty() ? new String[0] : prices.split(" ", -1)) {
            String[] parts = mark.split("=", 2);
            named.add(market.desk.rig.ledger.names().instruments().id(parts[0]));
            marks.add(named.getLast(), Desk.price(parts[1]), tickedS * Desk.SECOND);
        }
        List<Mentions> mentions = named.isEmpty() ? List.of() : List.of(new Mentions("main", named));
        market.desk.rig.apply(
                new Epoch(market.nowS * Desk.SECOND, 0, 0, Epoch.KEEP_DATES, marks.build(), List.of(), mentions));
        if (restarts) {
            market.desk.restart();
        }
    }

    List<Reason.Cause> doubts(String account) {
        return market.margin(account).reasons().stream().map(Reason::cause).toList();
    }

    List<Reason.Cause> staleness(String account) {
        return market.desk.rig.read(account).staleReasons().stream()
                .map(Reason::cause)
                .toList();
    }
}
