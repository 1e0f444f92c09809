package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.adjustment;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.LATE_DIVIDEND;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Delivered;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** An action is announced for 50 s. The second shard is away from 20 s, when another input is decided, until after that. */
class ReturningShardTest {
    private final Desk first = shard();
    private final Desk second = shard();
    private long requests;

    private static Desk shard() {
        return new Desk(
                stock("X", 100),
                stock("Y", 125),
                call("C", "90", "12"),
                new Tick("X", price("100"), SECOND),
                new Tick("C", price("12"), SECOND),
                account("A", 0),
                account("B", 0),
                account("O", 0),
                new OpeningPosition("A", "", "X", 3000),
                new OpeningPosition("B", "", "Y", 3000),
                new OpeningPosition("O", "", "C", 100));
    }

    static Stream<Arguments> convertible() {
        Input longer = adjustment("C", null, null, "200", 50, 10);
        return Stream.of(
                Arguments.of(split(1, 2, 1, 50, 10), Rows.terms("X liquid_quantity=50 addon_rate=0.1"), "A"),
                Arguments.of(split(1, 2, 1, 50, 10), Rows.terms("C strike=95"), "O"),
                Arguments.of(split(1, 2, 1, 50, 10), new Expiry("X", price("105")), "A"),
                Arguments.of(split(1, 2, 1, 50, 10), new Dividend("dividends", 1, "X", ONE, 30 * SECOND), "A"),
                Arguments.of(longer, new Expiry("C", price("10")), "O"),
                Arguments.of(
                        longer, new Scenarios("C", Collections.nCopies(Scenarios.POINTS, 6 * ONE), 100 * ONE), "O"));
    }

    @ParameterizedTest
    @MethodSource("convertible")
    void whatWaitedForItIsConvertedAsAtTheFirst(Input action, Input input, String account) {
        acrossAnOutage(action, input);

        assertAlike(account, input);

        decide(70, input);
        carry();
        assertAlike(account, input);
    }

    private void assertAlike(String account, Input input) {
        assertThat(second.rig.margin(account)).isEqualTo(first.rig.margin(account));
        assertThat(doubts(second, account)).isEmpty();
        if (!(input instanceof Expiry)) {
            assertThat(second.listing("C")).usingRecursiveComparison().isEqualTo(first.listing("C"));
        }
    }

    static Stream<Arguments> inconvertible() {
        return Stream.of(
                Arguments.of(split(1, 7, 3, 50, 10), LATE_SPLIT),
                Arguments.of(new Dividend("dividends", 1, "X", ONE, 50 * SECOND), LATE_DIVIDEND));
    }

    @ParameterizedTest
    @MethodSource("inconvertible")
    void aSettlementThatCannotBeConvertedExactlyFlagsThoseWhoHeldIt(Input action, Reason.Cause cause) {
        acrossAnOutage(action, new Expiry("X", price("105")));

        assertThat(doubts(first, "A")).isEmpty();
        assertThat(doubts(second, "A")).containsExactly(cause);
    }

    @Test
    void aConflictAtTheFirstFlagsTheHoldersInEveryShard() {
        acrossAnOutage(split(1, 2, 1, 50, 10), split(1, 3, 1, 50, 20));

        assertThat(doubts(second, "A")).containsExactly(DISPUTED_ACTION);
    }

    @Test
    void aShardThatLostAMergerGetsItRightWhenItIsLoadedAgain() {
        Input[] merger = {split(1, 4, 5, 50, 60), new SymbolChange("X", "Y", 0, SymbolChange.Type.MERGER)};
        first.rig.apply(new Delivered(decide(60, merger).number()));

        decide(70, merger);
        carry();

        assertThat(second.quantity("A", "Y")).isEqualTo(2400);
        assertThat(second.quantity("B", "Y")).isEqualTo(3000);
        assertThat(doubts(second, "A")).isEmpty();
    }

    @Test
    void inTheOtherOrderItDoesNotSplitTheBuyerAndFlagsTheHolders() {
        first.rig.apply(new Delivered(
                decide(60, split(1, 4, 5, 50, 60), new SymbolChange("X", "Y", 0, SymbolChange.Type.MERGER))
                        .number()));

        decide(70, new SymbolChange("X", "Y", 0, SymbolChange.Type.MERGER), split(1, 4, 5, 50, 60));
        carry();

        assertThat(second.quantity("B", "Y")).isEqualTo(3000);
        assertThat(doubts(second, "A")).contains(DISPUTED_ACTION);
    }

    @Test
    void anOptionThatLapsedInTheMoneyStaysOpenThoughTheShardMissedTheClose() {
        second.tick("X", "89", 2);

        decide(20, new Expiry("C", 0));
        carry();

        assertThat(second.quantity("O", "C")).isEqualTo(100);
        assertThat(doubts(second, "O")).contains(Reason.Cause.AWAITED_DELIVERY);
    }

    private void acrossAnOutage(Input action, Input input) {
        decide(10, action);
        carry();
        decide(20, input);
        first.clock(60);
        second.clock(60);
        second.restart();
        carry();
    }

    private Applied decide(long timeS, Input... inputs) {
        return first.rig.apply(
                new Timed(timeS * SECOND, new Records(++requests, Records.UNSTAMPED, true, List.of(inputs))));
    }

    private void carry() {
        first.rig.ledger.propagation().toSend(0).forEach(second.rig::apply);
    }
}
