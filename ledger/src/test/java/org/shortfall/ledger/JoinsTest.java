package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.StockDesk.dividend;
import static org.shortfall.ledger.StockDesk.opening;
import static org.shortfall.ledger.StockDesk.rename;
import static org.shortfall.ledger.StockDesk.schedule;
import static org.shortfall.ledger.StockDesk.split;
import static org.shortfall.model.Outcome.REFUSED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** OLD and NEW are both defined, and turn out to be one stock. */
class JoinsTest {
    private static final Input RENAME = rename("OLD", "NEW", 100);
    private static final Input ALIAS = new Alias("OLD", "NEW");

    private final StockDesk firm = new StockDesk();
    private final Desk desk = firm.desk;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tradesUnderTheNewNameGetTheActionsUnderTheOld(boolean isAlias) {
        firm.stocks(50, "OLD", "NEW");
        desk.fill("A", "OLD", 1000, "50", 10);
        desk.fill("A", "NEW", -1000, "50", 150);
        desk.fill("B", "NEW", 1000, "50", 150);
        firm.save(dividend(1, "OLD", 200), split(1, "OLD", 5, 4, 300));
        desk.tick("NEW", "39", 400);

        firm.save(isAlias ? ALIAS : RENAME);
        firm.restart();

        firm.assertUnflagged("A", "NEW", 0, 0);
        firm.assertUnflagged("B", "NEW", 1250, -49_000);
    }

    @Test
    void anOpeningUnderTheNewNameFromBeforeSuchAnActionIsFlagged() {
        firm.stocks(50, "OLD", "NEW");
        firm.cutOff("A", 150);
        firm.save(opening("A", "NEW", 100), dividend(1, "OLD", 200));
        firm.complete("A");
        desk.fill("A", "NEW", -100, "50", 300);
        desk.fill("B", "NEW", 100, "50", 300);

        firm.save(RENAME);

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.UNCLEAR_ORDER);
        firm.assertUnflagged("B", "NEW", 100, -5000);
    }

    @ParameterizedTest
    @CsvSource({"50, false", "50, true", "2000, false", "2000, true"})
    void aDividendUnderTheNewNameIsPaidOnceToTheHoldersOfBoth(long exS, boolean isUnderBoth) {
        firm.stocks(50, "OLD", "NEW");
        desk.fill("A", "OLD", 100, "50", 10);
        desk.fill("B", "NEW", -100, "50", 10);
        firm.save(dividend(1, "NEW", exS));
        if (isUnderBoth) {
            firm.save(dividend(2, "OLD", exS));
        }

        firm.save(RENAME);
        firm.restart();
        desk.clock(3000);
        desk.send(dividend(1, "NEW", exS));

        firm.assertUnflagged("A", "NEW", 100, -4900);
        firm.assertUnflagged("B", "NEW", -100, 4900);
        assertThat(desk.listing("NEW").mark()).isEqualTo(price("49"));
    }

    @Test
    void withNoTypeThatDividendMayBeABuyers() {
        firm.stocks(50, "OLD", "NEW");
        desk.fill("A", "OLD", 100, "50", 10);
        firm.save(dividend(1, "NEW", 50));
        desk.tick("OLD", "49", 60);

        firm.save(new SymbolChange("OLD", "NEW", 100 * SECOND));

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.UNSURE_MERGER);
    }

    @Test
    void withNoTypeALaterSplitUnderTheOldNameIsNoMergersRatio() {
        firm.stocks(50, "OLD", "NEW");
        desk.fill("B", "NEW", 1000, "50", 150);
        firm.save(split(1, "OLD", 5, 4, 300));
        desk.tick("NEW", "40", 400);

        firm.save(new SymbolChange("OLD", "NEW", 100 * SECOND));

        assertThat(firm.flags("B")).containsExactly(Reason.Cause.UNSURE_MERGER);
    }

    @Test
    void aSplitThatTookEffectUnderTheNewNameFlagsTheOldOnesHolders() {
        firm.stocks(50, "OLD", "NEW");
        desk.fill("A", "OLD", 100, "50", 10);
        firm.save(split(1, "NEW", 21, 20, 50), RENAME);

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.UNSURE_MERGER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOldNameStaysTheStocksOwnWhateverIsAnnouncedUnderTheNew(boolean isSplit) {
        firm.stocks(100, "OLD", "NEW");
        firm.save(schedule(10, "INSTRUMENT OLD 0.6"));
        firm.putOnSchedule("A");
        desk.fill("A", "OLD", 100, "100", 10);
        firm.save(isSplit ? split(1, "NEW", 2, 1, 9_000_000) : dividend(1, "NEW", 2000), RENAME);
        firm.restart();

        firm.save(schedule(500, "INSTRUMENT OLD 0.8"));
        firm.assertRequirement("A", 8000);

        firm.save(new Tick("OLD", price("99"), 500 * SECOND), split(2, "OLD", 3, 1, 600));
        firm.assertUnflagged("A", "NEW", 300, -10_000);
    }

    @Test
    void aRowThatFollowedARenameUnderVersion6OutlastsAReload() {
        StockDesk old = new StockDesk(Version.V6);
        old.stocks(100, "OLD", "NEW");
        old.save(schedule(10, "INSTRUMENT OLD 0.6"), dividend(1, "NEW", 2000), RENAME);
        old.putOnSchedule("A");
        old.desk.fill("A", "NEW", 100, "100", 200);
        old.desk.rig.apply(new Activation(Version.CURRENT));

        old.save(schedule(500, "INSTRUMENT OLD 0.8"));

        old.assertRequirement("A", 8000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepeatWithTheOtherTypeIsAConflict(boolean wasRename) {
        firm.stocks(50, "OLD", "NEW");
        desk.fill("A", "OLD", 100, "50", 10);
        Input merger = StockDesk.merger("OLD", "NEW", 100);
        firm.save(wasRename ? RENAME : merger);

        assertThat(desk.send(wasRename ? RENAME : merger)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(wasRename ? merger : RENAME)).isEqualTo(Outcome.CONFLICT);
        assertThat(firm.flags("A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
    }

    @Test
    void aMergerOfTwoEstablishedStocksFlagsNobody() {
        long mergedS = 30 * 86_400;
        firm.stocks(100, "OLD");
        firm.stocks(50, "NEW");
        desk.fill("A", "OLD", 10, "100", 900);
        desk.clock(mergedS + 10);

        firm.save(split(1, "OLD", 2, 1, mergedS), StockDesk.merger("OLD", "NEW", 0));

        firm.assertUnflagged("A", "NEW", 20, -1000);
    }

    @Test
    void aRenameOntoANameThatIsNewerThanASplitNeedsItsType() {
        firm.stocks(100, "OLD");
        firm.stocks(50, "NEW");
        firm.save(split(1, "OLD", 2, 1, 50));

        assertThat(desk.refusal(new SymbolChange("OLD", "NEW", 100 * SECOND))).contains("state type");
        firm.save(RENAME);
        firm.cutOff("A", 10);
        firm.save(opening("A", "NEW", 100));
        firm.complete("A");

        firm.assertUnflagged("A", "NEW", 200, 0);
    }

    @Test
    void aMergerThatOvertakesItsBuyersNewSymbolFlagsTheHoldersUntilItIsSentAgain() {
        firm.stocks(100, "OLD");
        firm.stocks(50, "BUYER");
        desk.fill("A", "OLD", 10, "100", 20);
        desk.clock(2000);
        firm.save(split(1, "OLD", 2, 1, 1050));

        assertThat(desk.refusal(StockDesk.merger("OLD", "NEW", 1050))).contains("two defined stocks");
        firm.save(StockDesk.rename("BUYER", "NEW", 1000));
        desk.restart();
        assertThat(firm.flags("A")).containsExactly(Reason.Cause.DISPUTED_ACTION);

        firm.save(StockDesk.merger("OLD", "NEW", 1050));
        firm.assertUnflagged("A", "NEW", 20, -1000);
    }

    @Test
    void aRenameWithNoTypeOntoAnOlderNameFlagsTheHoldersUntilItStatesOne() {
        firm.stocks(100, "OLD");
        firm.stocks(50, "NEW");
        desk.fill("B", "OLD", 10, "100", 20);
        desk.clock(2000);
        firm.save(split(1, "OLD", 2, 1, 1050));

        assertThat(desk.refusal(new SymbolChange("OLD", "NEW", 1100 * SECOND))).contains("state type");
        assertThat(firm.flags("B")).containsExactly(Reason.Cause.DISPUTED_ACTION);

        firm.save(StockDesk.rename("OLD", "NEW", 1100));
        firm.cutOff("A", 10);
        firm.save(opening("A", "NEW", 100));
        firm.complete("A");

        firm.assertUnflagged("A", "NEW", 200, 0);
        firm.assertUnflagged("B", "NEW", 20, -1000);
    }

    @Test
    void theRowOfAClassFollowsAnAlias() {
        firm.save(
                Rows.terms("SPY kind=stock price=100 class=SPX"),
                schedule(10, "CLASS SPX 0.6"),
                Rows.terms("GSPC kind=index price=5000"));
        firm.putOnSchedule("A");
        desk.fill("A", "SPY", 100, "100", 10);

        firm.save(new Alias("GSPC", "SPX"));

        firm.assertRequirement("A", 6000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJoinThatWouldEndARowIsRefused(boolean isAlias) {
        firm.stocks(100, "OLD", "NEW");
        firm.save(schedule(10, "INSTRUMENT OLD 0.4", "INSTRUMENT NEW 0.6"));
        firm.putOnSchedule("A");
        desk.fill("A", "OLD", 100, "100", 10);

        assertThat(desk.refusal(isAlias ? ALIAS : RENAME)).contains("schedule HOUSE has different rows");

        firm.save(schedule(20, "INSTRUMENT NEW 0.6"), isAlias ? ALIAS : RENAME);
        firm.assertRequirement("A", 6000);
        assertThat(firm.flags("A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDisputeUnderEitherNameFlagsTheHoldersOfBothUntilItsActionIsBooked(boolean isOfNew) {
        firm.stocks(100, "OLD", "NEW");
        desk.fill("A", "OLD", 100, "100", 10);
        desk.fill("B", "NEW", 100, "100", 10);
        desk.fill("B", "NEW", -100, "100", 20);
        assertThat(desk.send(new Expiry(isOfNew ? "NEW" : "OLD", price("10000"))))
                .isEqualTo(REFUSED);

        firm.save(ALIAS);
        firm.restart();

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
        assertThat(firm.flags("B")).containsExactly(Reason.Cause.DISPUTED_ACTION);
        firm.save(new Expiry("NEW", price("100")));
        firm.assertUnflagged("B", "NEW", 0, 0);
    }

    @Test
    void anAliasBetweenUnlikePricesIsFlagged() {
        firm.stocks(100, "OLD");
        firm.stocks(20, "NEW");
        desk.fill("A", "NEW", 100, "20", 10);

        firm.save(ALIAS);

        assertThat(firm.flags("A")).contains(Reason.Cause.LATE_SPLIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theNewNamesLaterPriceStandsWithItsLife(boolean isTick) {
        firm.save(
                Rows.terms("OLD kind=stock price=100 feed=manual good_until=2000 stated_at=10"),
                Rows.terms("NEW kind=stock price=92 feed=manual good_until=9000 stated_at=200"));
        if (isTick) {
            firm.save(new Tick("NEW", price("92"), 300 * SECOND).goodUntil(9000 * SECOND));
        }
        desk.fill("A", "OLD", 100, "100", 20);

        firm.save(RENAME);
        desk.clock(3000);

        assertThat(desk.equity("A")).isEqualByComparingTo("-800");
        assertThat(firm.flags("A")).isEmpty();
        assertThat(desk.rig
                        .ledger
                        .pastMeanings()
                        .state()
                        .doubts
                        .isOnInstrument(desk.rig.ledger.names().instruments().id("NEW"), Reason.Cause.OLD_PRICE))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"150, true", "350, false"})
    void anOptionOnTheNewNameOwesTermsForALaterSplitUnderTheOld(long definedS, boolean owes) {
        firm.stocks(50, "OLD", "NEW");
        firm.save(
                Rows.terms("CALL kind=call underlying=NEW strike=50 price=5 expiry=1971-01-15 stated_at=" + definedS));
        desk.fill("A", "CALL", -1, "5", definedS + 10);
        firm.save(split(1, "OLD", 5, 4, 300));
        desk.tick("NEW", "40", 400);

        firm.save(RENAME);
        firm.restart();

        if (owes) {
            assertThat(firm.flags("A")).containsExactly(Reason.Cause.UNADJUSTED_OPTION);
            firm.save(ContractDesk.adjustment("CALL", "CALL1", "40", "125", 300, 500));
        }
        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    void aDividendThatWasSavedUnderBothNamesIsADuplicateAfterTheJoin() {
        firm.stocks(50, "OLD", "NEW");
        firm.save(dividend(1, "OLD", 200), dividend(2, "NEW", 200), RENAME);
        firm.restart();

        assertThat(desk.send(dividend(2, "NEW", 200))).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void anAdjustedContractsOwnTermIsNotLostInSilence() {
        firm.stocks(90, "X");
        firm.save(Rows.terms(
                "P90 kind=put underlying=X strike=90 price=6 expiry=1971-01-15 volatility=0.2 stated_at=10"));
        desk.fill("A", "P90", -1, "6", 20);
        firm.save(split(1, "X", 3, 2, 100));
        Input adjusted = Rows.terms(
                "P60 kind=put underlying=X strike=60 multiplier=150 price=4 expiry=1971-01-15 volatility=0.3 stated_at=200");
        firm.save(adjusted, ContractDesk.adjustment("P90", "P60", "60", "150", 100, 300));

        assertThat(firm.flags("A")).contains(Reason.Cause.OLD_TERMS);
        firm.save(adjusted);
        assertThat(firm.flags("A")).doesNotContain(Reason.Cause.OLD_TERMS);
    }
}
