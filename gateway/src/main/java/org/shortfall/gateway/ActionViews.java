package org.shortfall.gateway;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.ActionList;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Split;
import org.shortfall.model.Times;

/** Corporate actions and overrides under their public field names. Each has a row for every shard that has it. */
public final class ActionViews {
    private ActionViews() {}

    public static JsonObject of(List<ActionList> shards) {
        List<Object> splits = new ArrayList<>();
        List<Object> expiries = new ArrayList<>();
        List<Object> overrides = new ArrayList<>();
        List<Object> dividends = new ArrayList<>();
        List<Object> aliases = new ArrayList<>();
        for (ActionList list : shards) {
            list.dividendsPaid().forEach(dividend -> dividends.add(dividend(list.shard(), dividend, true)));
            list.dividendsToCome().forEach(dividend -> dividends.add(dividend(list.shard(), dividend, false)));
            list.aliases()
                    .forEach((alias, symbol) -> aliases.add(Json.object("shard", list.shard())
                            .with("instrument", symbol)
                            .with("alias", alias)));
            list.splitsInEffect().forEach(split -> splits.add(split(list.shard(), split, true)));
            list.splitsToCome().forEach(split -> splits.add(split(list.shard(), split, false)));
            list.expiries().forEach(expiry -> expiries.add(expiry(list.shard(), expiry)));
            list.overrides().forEach(standing -> overrides.add(override(list.shard(), standing)));
        }
        return Json.object("splits", splits)
                .with("expiries", expiries)
                .with("overrides", overrides)
                .with("dividends", dividends)
                .with("aliases", aliases);
    }

    private static JsonObject split(int shard, Split split, boolean inEffect) {
        return Json.object("shard", shard)
                .with("source", split.source())
                .with("sequence", split.sequence())
                .with("instrument", split.instrument())
                .with("new_shares", split.newShares())
                .with("old_shares", split.oldShares())
                .with("effective", Times.toInstant(split.effectiveNs()))
                .with("in_effect", inEffect);
    }

    private static JsonObject dividend(int shard, Dividend dividend, boolean paid) {
        return Json.object("shard", shard)
                .with("source", dividend.source())
                .with("sequence", dividend.sequence())
                .with("instrument", dividend.instrument())
                .withDecimal("amount", dividend.amount())
                .with("ex_time", Times.toInstant(dividend.exTimeNs()))
                .with("type", dividend.statesType() ? (dividend.special() ? "special" : "regular") : null)
                .with("pay_date", dividend.payTimeNs() == 0 ? null : Times.toInstant(dividend.payTimeNs()))
                .with("paid", paid);
    }

    /** As it waits in suspense. */
    static JsonObject delivery(Delivery delivery) {
        return Json.object("source", delivery.source())
                .with("sequence", delivery.sequence())
                .with("account", delivery.account())
                .with("book", delivery.book())
                .with("instrument", delivery.option())
                .with(
                        delivery.contracts().signum() > 0 ? "exercised" : "assigned",
                        delivery.contracts().abs().toString())
                .with("time", Times.toInstant(delivery.timeNs()));
    }

    private static JsonObject expiry(int shard, Expiry expiry) {
        return Json.object("shard", shard)
                .with("instrument", expiry.instrument())
                .withDecimal("price", expiry.price());
    }

    private static JsonObject override(int shard, ActionList.Standing standing) {
        return Json.object("shard", shard)
                .with("instrument", standing.override().instrument())
                .withDecimal("price", standing.mark())
                .withDecimal("market_price", standing.marketPrice())
                .with("operator", standing.override().operator())
                .with("reason", standing.override().reason())
                .with("time", Times.toInstant(standing.override().timeNs()))
                .with("good_until", InputViews.goodUntil(standing.override().goodUntilNs()));
    }
}
