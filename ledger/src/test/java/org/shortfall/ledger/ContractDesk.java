package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;

/** Short ways to define, hold and adjust calls on the stock X. Times are in seconds. */
final class ContractDesk {
    private ContractDesk() {}

    static String osi(String root, String strike) {
        return String.format(
                Locale.ROOT,
                "%-6s270319C%08d",
                root,
                new BigDecimal(strike).movePointRight(3).longValueExact());
    }

    static Instrument call(String name, String strike, String price) {
        return Instrument.option(name, Kind.CALL, Desk.price(price), "X", Desk.price(strike));
    }

    static void hold(Desk desk, String account, Instrument option, long contracts) {
        assertThat(desk.send(option)).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(new OpeningPosition(account, "", option.instrument(), contracts)))
                .isEqualTo(Outcome.SAVED);
    }

    static Split split(long sequence, long newShares, long oldShares, long effectiveS, long sentS) {
        return new Split(
                "actions",
                sequence,
                "X",
                newShares,
                oldShares,
                effectiveS * SECOND,
                sentS * SECOND + (sentS == effectiveS ? 1 : 0));
    }

    /** An effective time of zero is left unstated. */
    static OptionAdjustment adjustment(
            String option,
            @Nullable String newSymbol,
            @Nullable String strike,
            @Nullable String multiplier,
            long effectiveS,
            long sentS) {
        return new OptionAdjustment(
                option,
                newSymbol,
                strike == null ? null : Desk.price(strike),
                multiplier == null ? null : Multiplier.parse(multiplier),
                null,
                effectiveS * SECOND,
                sentS * SECOND);
    }

    /** The symbol, strike, multiplier and any deliverable of what a name means, or "undefined". */
    static String terms(Desk desk, String name) {
        Instrument terms =
                desk.rig.ledger.terms(desk.rig.ledger.names().instruments().id(name));
        return terms == null
                ? "undefined"
                : "%s %s x%s%s"
                        .formatted(
                                terms.instrument(),
                                Decimals.toBigDecimal(terms.strike())
                                        .stripTrailingZeros()
                                        .toPlainString(),
                                terms.exactMultiplier(),
                                terms.deliverable() == null ? "" : " >" + terms.deliverable());
    }

    static List<Reason.Cause> doubts(Desk desk, String account) {
        return desk.rig.margin(account).reasons().stream().map(Reason::cause).toList();
    }

    /** Also checks that the snapshot gives the same state back. */
    static void restart(Desk desk) {
        Long hash = desk.rig.snapshot().hash;
        desk.restart();
        assertThat(desk.rig.snapshot().hash).isEqualTo(hash);
    }
}
