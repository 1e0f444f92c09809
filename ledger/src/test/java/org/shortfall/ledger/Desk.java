package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;

/** A ledger, with short ways to trade and to look at what an account holds. Times are in seconds. */
final class Desk {
    static final long SECOND = 1_000_000_000L;

    Rig rig;
    private long sequence;
    private int restarts;

    Desk(Input... opening) {
        this(Version.CURRENT, opening);
    }

    Desk(Version version, Input... opening) {
        rig = new Rig(2, 1, version);
        assertThat(rig.apply(opening).outcomes()).containsOnly(Outcome.SAVED);
    }

    static long price(String text) {
        return Decimals.parse("price", text);
    }

    Outcome send(Input input) {
        return rig.apply(input).outcomes().getFirst();
    }

    String refusal(Input input) {
        return rig.apply(input).reasons().get(0);
    }

    void fill(String account, String instrument, long quantity, String price, long timeS) {
        Fill fill = new Fill("venue", ++sequence, account, "", instrument, quantity, price(price), timeS * SECOND);
        assertThat(send(fill)).isEqualTo(Outcome.SAVED);
    }

    Outcome tick(String instrument, String price, long timeS) {
        return send(new Tick(instrument, price(price), timeS * SECOND));
    }

    void clock(long timeS) {
        rig.apply(SplitOrderTest.clock(timeS * SECOND));
    }

    void restart() {
        // Each seed gives other request ids, which would otherwise be taken for repeats.
        rig = Rig.restored(rig.snapshot().chunks, 3, 1 + ++restarts);
    }

    long quantity(String account, String instrument) {
        return exactQuantity(account, instrument).longValueExact();
    }

    BigDecimal exactQuantity(String account, String instrument) {
        int id = rig.ledger.names().instruments().id(instrument);
        return copy(account).holdings().lots().stream()
                .filter(lot -> lot.instrument() == id)
                .map(Lot::quantity)
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    BigDecimal cash(String account) {
        return copy(account).holdings().cash().getOrDefault(Terms.USD, BigDecimal.ZERO);
    }

    BigDecimal equity(String account) {
        return rig.margin(account).equity();
    }

    List<Reason.Cause> causesAfterRestart(String account) {
        restart();
        return rig.margin(account).reasons().stream().map(Reason::cause).toList();
    }

    MarkedTerms listing(String instrument) {
        return copy("A").market().listing(rig.ledger.names().instruments().id(instrument));
    }

    RiskVector vector(String option) {
        return copy("A").market().vector(rig.ledger.names().instruments().id(option));
    }

    private AccountCopy copy(String account) {
        return rig.await(done -> rig.ledger.copy(account, done));
    }
}
