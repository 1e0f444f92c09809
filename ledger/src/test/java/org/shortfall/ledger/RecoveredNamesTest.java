package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.StockDesk.merger;
import static org.shortfall.ledger.StockDesk.rename;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Restoration;

/** The second shard has lost changes of symbol, and is given them again while its recovery is open. */
class RecoveredNamesTest {
    private static final String CALL_AT_100 = "X700619C00100000";
    private static final String CALL_AT_50 = "X700619C00050000";

    private final ShardPair shards = new ShardPair();
    private final Desk first = shards.first;
    private final Desk second = shards.second;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostJoinIsNotTakenForTheReuseOfASymbolThatHasChangedSince(boolean isMerger) {
        Input join = isMerger ? merger("X", "Y", 30) : rename("X", "Y", 30);
        lose(List.of(Inputs.stock("Y", 100), join));

        send(rename("Y", "Z", 68));
        send(Inputs.stock("Y", 100));
        send(join);
        assertThat(doubts(second, "A")).containsExactly(DISPUTED_ACTION);

        send(isMerger ? merger("X", "Z", 30) : rename("X", "Z", 30));
        send(new PriceConfirmation("Z", "kim", "reconciled", 70 * SECOND));
        send(new Tick("Z", price("70"), 69 * SECOND));
        send(join);
        assertAlike("Z");
    }

    @Test
    void aLostReuseOfATickerComesBackWithNoFlag() {
        List<Input> lost = List.of(rename("X", "Z", 30), Inputs.stock("N", 20), rename("N", "X", 30));
        lose(lost);

        lost.forEach(this::send);
        lost.forEach(this::send);
        first.fill("A", "X", 10, "20", 75);
        second.fill("A", "X", 10, "20", 75);

        assertThat(doubts(second, "A")).isEmpty();
        assertAlike("X");
    }

    @Test
    void oneWhoseOldOwnerIsRenamedFirstFlagsThoseWhoTradeUnderTheTicker() {
        List<Input> lost = List.of(rename("X", "Z", 30), Inputs.stock("N", 100), rename("N", "X", 40));
        lose(lost);

        send(rename("Z", "W", 68));
        lost.forEach(this::send);
        second.send(Inputs.account("NEW", 0));
        second.fill("NEW", "X", 10, "100", 75);

        assertThat(doubts(second, "NEW")).contains(DISPUTED_ACTION);
    }

    @Test
    void aStockThatWasRenamedAndThenSplitComesBack() {
        renameSplitAndRecover(60);
    }

    @Test
    void soDoesOneWhoseSplitWasAnnouncedAhead() {
        renameSplitAndRecover(40);
    }

    @Test
    void aNewListingThatWasRenamedAndThenSplitComesBack() {
        loseAndSendAgain(rename("N", "Y", 30), split(60));

        assertAlike("Y");
    }

    @Test
    void aNewListingThatWasMergedComesBack() {
        loseAndSendAgain(merger("N", "X", 30));

        assertAlike("X");
    }

    @Test
    void oneThatSplitAndWasThenRenamedComesBackFromItsLatestRow() {
        List<Input> actions = List.of(split(60).of("N"), rename("N", "Y", 55));
        shards.decide(10, Rows.terms("N kind=stock price=100 stated_at=10"));
        first.fill("A", "N", 10, "100", 20);
        lose(actions);

        send(Rows.terms("Y kind=stock price=50 stated_at=65"));
        second.fill("A", "N", 10, "100", 20);
        actions.forEach(this::send);

        assertAlike("Y");
    }

    @Test
    void aPriceUnderItsFormerSymbolKeepsTheRecoveryOpenUntilItsFirstRowBringsItBack() {
        List<Input> lost = List.of(new Tick("N", price("80"), 25 * SECOND), rename("N", "Y", 30));
        shards.decide(10, Rows.terms("N kind=stock price=100 stated_at=10"));
        first.fill("A", "N", 10, "100", 20);
        lose(lost);

        send(lost.getLast());
        send(Rows.terms("Y kind=stock price=100 stated_at=65"));
        send(lost.getFirst());
        second.fill("A", "Y", 10, "100", 20);
        assertThat(TwinAccountsTest.objection(shards).orElseThrow()).contains("inputs that wait for N.");

        send(Rows.terms("N kind=stock price=100 stated_at=10"));
        assertThat(TwinAccountsTest.objection(shards)).isEmpty();
        assertAlike("Y");
    }

    @Test
    void aPriceOfANewOptionThatHasSplitKeepsItOpenUntilARowOfItComes() {
        loseAnOptionAndItsSplit(false);
        assertThat(TwinAccountsTest.objection(shards).orElseThrow())
                .contains("inputs that wait for " + CALL_AT_50, "the latest instruments");

        send(call(CALL_AT_50, 50, 65));
        assertThat(TwinAccountsTest.objection(shards)).isEmpty();
        assertThat(second.rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void itsTradesFromBeforeTheSplitComeBack() {
        loseAnOptionAndItsSplit(true);
        assertAlike(CALL_AT_50);

        send(call(CALL_AT_50, 50, 65));

        assertAlike(CALL_AT_50);
    }

    @Test
    void aNewListingWhoseTickerWasReusedComesBack() {
        loseAndSendAgain(rename("N", "Y", 30), Rows.terms("M kind=stock price=20 stated_at=35"), rename("M", "N", 40));
        send(Rows.terms("Y kind=stock price=100 stated_at=65"));

        assertAlike("Y");
    }

    @Test
    void aShardThatHasLostNothingIgnoresASupersededDefinition() {
        Input listing = Rows.terms("N kind=stock price=100 long_rate=0.9 stated_at=10");
        List.of(listing, merger("N", "X", 30), listing).forEach(this::send);

        assertAlike("X");
        assertThat(second.listing("X").terms()).isEqualTo(first.listing("X").terms());
    }

    private void loseAnOptionAndItsSplit(boolean isListingSentAgain) {
        Input listing = call(CALL_AT_100, 100, 10);
        List<Input> later = List.of(split(60).of("X"), new Tick(CALL_AT_50, price("6"), 55 * SECOND));
        shards.decide(10, listing);
        first.fill("A", CALL_AT_100, 10, "10", 20);
        lose(later);

        if (isListingSentAgain) {
            send(listing);
        }
        second.fill("A", CALL_AT_100, 10, "10", 20);
        later.forEach(this::send);
    }

    private static Input call(String symbol, int strike, long statedS) {
        return Rows.terms("%s kind=call underlying=X strike=%d price=10 expiry=2070-06-19 stated_at=%d"
                .formatted(symbol, strike, statedS));
    }

    private void renameSplitAndRecover(long sentS) {
        shards.decide(sentS, rename("X", "Y", 30), split(sentS));
        first.clock(62);
        lose(List.of());

        send(Rows.terms("X kind=stock price=100 stated_at=1"));
        send(rename("X", "Y", 30));
        send(split(sentS));

        assertAlike("Y");
    }

    private void loseAndSendAgain(Input... actions) {
        Input listing = Rows.terms("N kind=stock price=100 stated_at=10");
        shards.decide(10, listing);
        first.fill("A", "N", 10, "100", 20);
        lose(List.of(actions));

        send(listing);
        second.fill("A", "N", 10, "100", 20);
        List.of(actions).forEach(this::send);
    }

    private static Split split(long sentS) {
        return new Split("splits", 1, "Y", 2, 1, 50 * SECOND, sentS * SECOND);
    }

    private void lose(List<Input> inputs) {
        inputs.forEach(input -> assertThat(shards.decide(60, input).outcomes()).containsExactly(Outcome.SAVED));
        shards.lose();
        second.rig.apply(new Restoration(65));
    }

    private void send(Input input) {
        shards.decide(70, input);
        shards.carry();
        ContractDesk.restart(second);
    }

    private void assertAlike(String stock) {
        assertThat(doubts(second, "A")).isEqualTo(doubts(first, "A"));
        assertThat(second.quantity("A", stock)).isEqualTo(first.quantity("A", stock));
        assertThat(second.rig.margin("A")).isEqualTo(first.rig.margin("A"));
    }
}
