package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.longRate;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.Account;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Scenarios;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.StampRequest;

/** A copy of a call that arrives after a later call changes nothing. */
class StampsTest {
    private final Desk desk = new Desk(
            stock("X", 100),
            Instrument.option("C", Kind.CALL, 5 * ONE, "X", 100 * ONE),
            account("A", 0),
            new OpeningPosition("A", "", "X", 100),
            new OpeningPosition("A", "", "C", -1));
    private long requests;

    static Stream<List<Input>> earlierAndLater() {
        PriceOverride override = new PriceOverride("X", 50 * ONE, "ops", "bad print", 0);
        PriceRelease release = new PriceRelease("X", "ops", "feed corrected");
        return Stream.of(
                List.of(override, release),
                List.of(release, override),
                List.of(rate(10), rate(50)),
                List.of(rate(10), stock("X", 100)),
                List.of(vector(-9), vector(-1)),
                List.of(Account.complete("A", Method.PORTFOLIO, BigDecimal.ZERO), account("A", 0)));
    }

    @ParameterizedTest
    @MethodSource("earlierAndLater")
    void theLaterCallStandsThroughARestartEvenIfItChangedNothing(List<Input> calls) {
        long earlier = stamp(5_000_000);
        // A node whose clock is behind takes the later call.
        long later = stamp(1);
        assertThat(send(later, calls.getLast()).outcomes().getFirst()).isIn(Outcome.SAVED, Outcome.DUPLICATE);
        Margin acknowledged = desk.rig.margin("A");
        desk.restart();

        assertThat(send(earlier, calls.getFirst()).reasons()).containsValue(StampRequest.OVERTAKEN);
        assertThat(desk.rig.margin("A")).isEqualTo(acknowledged);
        assertThat(send(stamp(1), calls.getFirst()).outcomes()).containsExactly(Outcome.SAVED);
    }

    @Test
    void aLateCopyStillSetsWhatNobodyHasSetSince() {
        long earlier = stamp(1);
        send(stamp(1), vector(-1));
        assertThat(send(earlier, rate(40), vector(-2)).outcomes()).containsExactly(Outcome.SAVED, Outcome.REFUSED);
    }

    @Test
    void aRefusedInputOrAMadeUpStampBlocksNothing() {
        long earlier = stamp(1);
        assertThat(send(stamp(1), new PriceOverride("X", -1, "ops", "typo", 1)).outcomes())
                .containsExactly(Outcome.REFUSED);
        assertThat(send(Long.MAX_VALUE, new PriceRelease("X", "ops", "none")).reasons())
                .containsValue("its stamp was not given by this shard");
        assertThat(send(earlier, new PriceOverride("X", ONE, "ops", "right", 1)).outcomes())
                .containsExactly(Outcome.SAVED);
    }

    private static Input rate(int percent) {
        return Inputs.instrument("X", Kind.STOCK, 100, longRate(percent), "USD", "main");
    }

    private static Input vector(long gain) {
        return new Scenarios("C", Collections.nCopies(Scenarios.POINTS, gain * ONE), 100 * ONE);
    }

    private long stamp(long nodeTimeNs) {
        return desk.rig.apply(new StampRequest(nodeTimeNs)).number();
    }

    private Applied send(long stamp, Input... inputs) {
        return desk.rig.apply(new Records(++requests, stamp, false, List.of(inputs)));
    }
}
