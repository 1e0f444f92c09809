package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.StockDesk.dividend;
import static org.shortfall.ledger.StockDesk.merger;
import static org.shortfall.ledger.StockDesk.opening;
import static org.shortfall.ledger.StockDesk.rename;
import static org.shortfall.ledger.StockDesk.schedule;
import static org.shortfall.ledger.StockDesk.split;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Reason;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Carried;

/** No input under a merged stock's name, or under a reused ticker, reaches the other company. */
class DatedNamesTest {
    private final StockDesk firm = new StockDesk();
    private final Desk desk = firm.desk;

    @ParameterizedTest
    @CsvSource({"1, 100, true", "1, 100, false", "1, -100, true", "2, 50, true", "2, 100, false"})
    void anOpeningFromBeforeAMergerKeepsBothStocks(int ratio, int ofBuyer, boolean isTargetFirst) {
        merge(firm, ratio);
        firm.cutOff("A", 10);
        List<Input> rows = List.of(opening("A", "TGT", 100), opening("A", "BUY", ofBuyer));

        for (Input row : isTargetFirst ? rows : rows.reversed()) {
            firm.save(row);
            firm.restart();
        }
        firm.complete("A");

        assertThat(rows).allMatch(row -> desk.send(row) == DUPLICATE);
        firm.assertUnflagged("A", "BUY", 100 / ratio + ofBuyer, 0);
        assertThat(desk.send(opening("A", "BUY", 7))).isEqualTo(CONFLICT);
    }

    @Test
    void bothRowsAlsoLeaveSuspense() {
        merge(firm, 1);
        firm.cutOff("C", 10);
        firm.save(opening("C", "TGT", 100), opening("C", "BUY", 100), Inputs.account("C", 0));

        assertThat(desk.quantity("C", "BUY")).isEqualTo(200);
    }

    @Test
    void aRowThatVersion6PutInTheBuyersLotIsARepeat() {
        StockDesk old = new StockDesk(Version.V6);
        merge(old, 1);
        old.cutOff("A", 10);
        old.save(opening("A", "TGT", 100));
        old.desk.rig.apply(new Activation(Version.CURRENT));

        assertThat(old.desk.send(opening("A", "TGT", 100))).isEqualTo(DUPLICATE);
    }

    @Test
    void equalRowsForTwoStocksThatWereJoinedWithNoTypeAreFlagged() {
        firm.stocks(80, "TGT", "BUY");
        firm.save(new SymbolChange("TGT", "BUY", 100 * SECOND));
        firm.cutOff("A", 10);
        firm.save(opening("A", "TGT", 100));
        desk.send(opening("A", "BUY", 100));
        firm.complete("A");

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.UNCHECKED_REPEAT);
    }

    @Test
    void aQuantityUnderTheTargetsNameFromAfterItsMergerWaits() {
        merge(firm, 2);
        firm.cutOff("A", 200);
        firm.save(opening("A", "TGT", 1000));
        firm.complete("A");
        desk.fill("B", "BUY", 1, "80", 900);
        Fill fill = new Fill("oms", 1, "B", "", "TGT", 10, price("80"), StockDesk.NOW * SECOND);
        desk.rig.apply(Inputs.fills(List.of(fill)));
        firm.restart();

        assertThat(desk.send(opening("A", "TGT", 1000))).isEqualTo(DUPLICATE);
        assertThat(desk.quantity("A", "BUY")).isZero();
        assertThat(firm.flags("A")).contains(Reason.Cause.SUSPENSE);
        assertThat(desk.rig.margin("B").reasons().getFirst().message()).contains("send it in those of BUY");
        firm.save(new FillBust("oms", 2, fill));
        firm.assertUnflagged("B", "BUY", 1, -80);
    }

    @Test
    void theSameQuantitiesAreFlaggedIfTheyCameBeforeTheMerger() {
        firm.stocks(40, "TGT");
        firm.stocks(80, "BUY");
        firm.save(split(1, "TGT", 1, 2, 100));
        firm.cutOff("A", 200);
        firm.save(opening("A", "TGT", 1000));
        firm.complete("A");
        desk.fill("B", "TGT", 10, "80", 300);

        firm.save(merger("TGT", "BUY", 100));

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.UNCLEAR_ORDER);
        assertThat(firm.flags("B")).containsExactly(Reason.Cause.UNSURE_MERGER);
        assertThat(desk.send(opening("A", "TGT", 1000))).isEqualTo(DUPLICATE);
    }

    @Test
    void afterAMergerShareForShareAQuantityIsTheSameInEitherStock() {
        merge(firm, 1);
        desk.fill("A", "TGT", 10, "80", 300);

        firm.assertUnflagged("A", "BUY", 10, -800);
    }

    @Test
    void noFirmWideInputUnderTheTargetsNameChangesTheBuyer() {
        merge(firm, 2);
        firm.save(new PriceOverride("BUY", price("81"), "kim", "halted", 20 * SECOND));

        assertThat(List.<Input>of(
                        new PriceOverride("TGT", price("40"), "kim", "halted", 50 * SECOND),
                        new PriceRelease("TGT", "kim", "open", 60 * SECOND),
                        new PriceConfirmation("TGT", "kim", "checked", 70 * SECOND),
                        new Alias("TGT", "ISIN"),
                        rename("TGT", "TGT2", 50),
                        new Tick("ISIN", price("40"), 500 * SECOND)))
                .allMatch(input -> desk.send(input) == REFUSED);

        assertThat(desk.send(merger("TGT", "BUY", 100))).isEqualTo(DUPLICATE);
        assertThat(desk.listing("BUY").mark()).isEqualTo(price("81"));
    }

    @Test
    void theTargetStaysMergedWhenItsBuyerIsJoinedWithAnotherName() {
        merge(firm, 1);
        firm.stocks(80, "BUY.N");
        firm.save(new Alias("BUY.N", "BUY"));
        firm.restart();

        assertThat(desk.tick("TGT", "75", 500)).isEqualTo(REFUSED);
        assertThat(desk.listing("BUY").mark()).isEqualTo(price("80"));
    }

    @Test
    void aBuyerMayTakeItsTargetsTicker() {
        merge(firm, 2);
        desk.fill("A", "TGT", 10, "80", 300);

        firm.save(rename("BUY", "TGT", 200), new Tick("TGT", price("82"), 400 * SECOND));
        firm.restart();

        assertThat(desk.send(merger("TGT", "BUY", 100))).isEqualTo(DUPLICATE);
        assertThat(desk.send(rename("BUY", "TGT", 200))).isEqualTo(DUPLICATE);
        firm.assertUnflagged("A", "TGT", 10, -800);
        assertThat(desk.equity("A")).isEqualByComparingTo("20");
    }

    @Test
    void aTargetsActionsDoNotReachTheNextOwnerOfItsTicker() {
        merge(firm, 2);
        firm.stocks(25, "LISTING");
        firm.save(rename("LISTING", "TGT", 200));
        desk.fill("A", "LISTING", 100, "25", 5);

        assertThat(desk.send(split(1, "TGT", 1, 2, 100))).isEqualTo(DUPLICATE);
        assertThat(desk.send(dividend(1, "TGT", 50))).isEqualTo(REFUSED);
        assertThat(desk.send(merger("TGT", "BUY", 100))).isEqualTo(DUPLICATE);
        assertThat(desk.tick("TGT", "75", 150)).isEqualTo(REFUSED);
        firm.assertUnflagged("A", "TGT", 100, -2500);
    }

    @Test
    void anOldSettlementDoesNotSettleTheNextOwnerOfATicker() {
        firm.stocks(30, "ELM");
        firm.save(new Expiry("ELM", price("30")));
        reuse(25);
        desk.fill("A", "ELM", 100, "25", 900);

        assertThat(desk.send(new Expiry("ELM", price("30")))).isEqualTo(DUPLICATE);
        firm.assertUnflagged("A", "ELM", 100, -2500);

        assertThat(desk.refusal(new Expiry("ELM", price("26")))).contains("alias");
        assertThat(firm.flags("A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
        firm.save(new Expiry("LISTING", price("26")));
        firm.assertUnflagged("A", "ELM", 0, 100);
    }

    @ParameterizedTest
    @CsvSource({"50, false, 8000", "50, true, 8000", "300, false, 2500", "300, true, 2500"})
    void aScheduleUsesTheNamesOfItsTime(long statedS, boolean comesFirst, long ofOldCompany) {
        firm.stocks(100, "ELM");
        firm.save(schedule(10, "INSTRUMENT ELM 0.5"));
        firm.putOnSchedule("A");
        desk.fill("A", "ELM", 100, "100", 5);
        Runnable load = () -> firm.save(schedule(statedS, "INSTRUMENT ELM 0.8"));
        List<Runnable> steps = List.of(load, () -> reuse(100));

        (comesFirst ? steps : steps.reversed()).forEach(Runnable::run);

        firm.assertRequirement("A", ofOldCompany);
    }

    @Test
    void anOldConfirmationOrReleaseIsNotAboutTheNextOwnerOfATicker() {
        firm.stocks(30, "ELM");
        reuse(25);

        assertThat(desk.refusal(new PriceConfirmation("ELM", "kim", "checked", 50 * SECOND)))
                .contains("ELM-OLD");
        assertThat(desk.refusal(new PriceRelease("ELM", "kim", "open", 50 * SECOND)))
                .contains("ELM-OLD");
    }

    @Test
    void aDividendThatCameBeforeItsTickerChangedHandsFlagsBothStocks() {
        firm.stocks(30, "ELM", "LISTING");
        desk.fill("A", "ELM", 100, "30", 5);
        desk.fill("B", "LISTING", 100, "30", 5);

        firm.save(rename("ELM", "ELM-OLD", 100), dividend(1, "ELM", 300), rename("LISTING", "ELM", 200));

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.LATE_SPLIT);
        assertThat(firm.flags("B")).containsExactly(Reason.Cause.LATE_SPLIT);
    }

    @Test
    void aSettlementFromAShardThatHasLostTheReuseIsOfTheFirstOwner() {
        firm.stocks(100, "ELM");
        firm.save(new Expiry("ELM", price("100")));
        reuse(20);
        desk.fill("A", "ELM", 100, "20", 900);

        desk.rig.apply(new Carried(
                2,
                1,
                0,
                Version.CURRENT,
                StockDesk.NOW * 1_000_000,
                List.of(new Expiry("ELM", price("100"))),
                List.of()));

        firm.assertUnflagged("A", "ELM", 100, -2000);
        firm.save(new Expiry("ELM", price("20")));
        firm.assertUnflagged("A", "ELM", 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 10", "2, 0", "2, 10"})
    void aTargetsAliasThatIsLoadedAgainStaysTheTargets(int ratio, long effectiveS) {
        firm.stocks(80 / ratio, "TGT");
        firm.stocks(80, "BUY");
        Alias alias = new Alias("TGT", "TGT.N", effectiveS * SECOND);
        firm.save(alias);
        if (ratio != 1) {
            firm.save(split(1, "TGT", 1, ratio, 100));
        }
        firm.save(merger("TGT", "BUY", 100));

        assertThat(desk.send(alias)).isEqualTo(DUPLICATE);
        assertThat(desk.tick("TGT.N", "70", 150)).isEqualTo(REFUSED);
    }

    @Test
    void aSplitUnderAStocksNewSymbolIsNotDoubtedWhenItsOldTickerIsReused() {
        firm.stocks(30, "ELM", "LISTING");
        desk.fill("A", "ELM", 100, "30", 5);

        firm.save(rename("ELM", "OAK", 100), split(1, "OAK", 2, 1, 900_000), rename("LISTING", "ELM", 200));

        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    void aBuyerThatTookItsTargetsTickerUnderVersion6GetsItWhenTheRowIsSentAgain() {
        StockDesk old = new StockDesk(Version.V6);
        merge(old, 2);
        old.save(rename("BUY", "TGT", 200));
        old.desk.rig.apply(new Activation(Version.V7));
        old.desk.fill("A", "TGT", 10, "80", 900);

        old.save(rename("BUY", "TGT", 200));

        old.assertUnflagged("A", "TGT", 10, -800);
        assertThat(old.desk.send(merger("TGT", "BUY", 100))).isEqualTo(DUPLICATE);
        assertThat(old.desk.send(rename("BUY", "TGT", 200))).isEqualTo(DUPLICATE);
    }

    private void reuse(long price) {
        firm.stocks(price, "LISTING");
        firm.save(rename("ELM", "ELM-OLD", 100), rename("LISTING", "ELM", 200));
    }

    /** So many shares of the target make one of the buyer, which trades at 80. */
    private static void merge(StockDesk firm, int ratio) {
        firm.stocks(80 / ratio, "TGT");
        firm.stocks(80, "BUY");
        if (ratio != 1) {
            firm.save(split(1, "TGT", 1, ratio, 100));
        }
        firm.save(merger("TGT", "BUY", 100));
    }
}
