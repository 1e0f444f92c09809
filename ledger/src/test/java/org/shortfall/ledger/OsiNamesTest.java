package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Trade;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.OsiNames;
import org.shortfall.model.rows.RowKind;

/** A sender finds an option that has a name of the firm's own by its OSI symbol, from what a shard tells of its instruments. */
class OsiNamesTest {
    private static final String REPORT = "source=drop trade_date=1970-01-01 account=A side=buy ";
    private static final long DAY = 86_400;
    private static final String PUT = "ELM   710115P00040000";

    private final StockDesk firm = new StockDesk();

    @ParameterizedTest
    @CsvSource({
        "C, C-KO-40, underlying=KO, false",
        "Z, Z-KO-40, underlying=KO, false",
        "KO, C-KO-40, underlying=KO, true",
        "HEI, HEI.A-P40, underlying=HEI.A, false",
        "AAPL, AAPL-P40, underlying=AAPL.OQ, true",
        "KO, KO-P40, underlying=KO deliverable=50, false",
        "KO, KO-P40, underlying=KO multiplier=150, false",
        "KO1, KO1-P40, underlying=KO deliverable=50, true",
        "SPX, SPX-P40, underlying=SPX settles=pm, false",
        "SPX, SPX-P40, underlying=SPX settles=am, true",
        "SPXW, SPXW-P40, underlying=SPX settles=pm, true",
        "CL, CL-P40, underlying=CLH1 multiplier=100, false"
    })
    void aSymbolFindsOnlyTheContractThatItsRootImplies(String root, String name, String terms, boolean isFound) {
        firm.stocks(50, "C", "KO", "HEI.A", "AAPL.OQ");
        firm.save(
                Rows.terms("SPX kind=index price=50"),
                Rows.terms("CLH1 kind=future price=50 multiplier=100 contract_margin=500 expiry=2071-03-01"),
                Rows.terms(name + " kind=put strike=40 price=1 expiry=2071-01-15 " + terms));
        String symbol = root + "710115P00040000";

        assertThat(OsiNames.resolve(symbol, directory())).isEqualTo(isFound ? name : symbol);
    }

    @ParameterizedTest
    @CsvSource({
        "EXECUTIONS, trade_date=1970-01-02, ELM-P40",
        "EXECUTIONS, trade_date=1970-01-04, ELM-P80",
        "EXECUTION_CORRECTIONS, trade_date=1970-01-02 time=400000, ELM-P40",
        "OVERRIDES, stated_at=100, ELM-P40"
    })
    void aRowUsesTheStrikesOfItsTradesTime(RowKind kind, String cells, String meant) {
        splitOnTheThird();

        Directory then = OsiNames.ofItsTime(kind, Rows.fields(cells + " now=400000"), directory());

        assertThat(OsiNames.resolve(PUT, then)).isEqualTo(meant);
    }

    @Test
    void aCorrectionFromTheDayOfASplitMustNameItsContract() {
        splitOnTheThird();

        assertThatThrownBy(() -> OsiNames.requireOneMeaning(
                        RowKind.EXECUTION_CORRECTIONS,
                        Rows.fields("trade_date=1970-01-03 now=400000"),
                        directory(),
                        names -> OsiNames.resolve(PUT, names)))
                .hasMessageContainingAll("ELM-P40", "ELM-P80");
    }

    @Test
    void aMergedStocksRootFindsNoOptionOfItsBuyer() {
        firm.stocks(50, "ELM", "OAK");
        firm.save(
                Rows.terms("OAK-P40 kind=put underlying=OAK strike=40 price=1 expiry=2071-01-15"),
                StockDesk.merger("ELM", "OAK", 100));

        Directory then = directory().at(50 * Desk.SECOND);

        assertThat(then.symbolOf("ELM")).isEqualTo("ELM");
        assertThat(OsiNames.resolve(PUT, then)).isEqualTo(PUT);
    }

    @ParameterizedTest
    @CsvSource({"ELM   710115P00040000", "ELM-P40"})
    void whatWaitsUnderASymbolIsBookedOnceItsOptionIsDefined(String name) {
        String early = PUT.replace(" ", "");
        firm.stocks(100, "ELM");
        firm.save(fill(early), execution(early), StockDesk.opening("B", early, 3));

        firm.save(put(name));
        firm.restart();

        assertThat(List.of(fill(name), execution(name), fill(early), execution(early), StockDesk.opening("B", name, 3)))
                .allMatch(input -> firm.desk.send(input) == Outcome.DUPLICATE);
        firm.assertUnflagged("A", name, 7, -700);
        assertThat(firm.desk.quantity("B", name)).isEqualTo(3);
        firm.save(
                new FillBust("oms", 2, fill(name)),
                Rows.of(
                        RowKind.EXECUTION_CORRECTIONS,
                        REPORT + "exec_id=E2 ref_exec_id=E1 quantity=1 price=1 time=20"));
        firm.assertUnflagged("A", name, 1, -100);
    }

    @ParameterizedTest
    @CsvSource({"5, true", "15, false"})
    void aLateSplitFlagsATradeThatMayHaveFoundItsOptionByTheOldStrike(long splitS, boolean isFlagged) {
        firm.stocks(100, "ELM");
        firm.save(put("ELM-P40"), fill("ELM-P40"), StockDesk.split(1, "ELM", 2, 1, splitS));

        assertThat(firm.desk.rig.margin("A").reasons().stream()
                        .anyMatch(reason -> reason.message().contains(PUT)))
                .isEqualTo(isFlagged);
    }

    @Test
    void aCloseUnderAnOptionsNewSymbolFlagsNobodyAfterALateSplit() {
        firm.stocks(100, "ELM");
        firm.save(put(PUT), fill(PUT));
        firm.desk.tick(PUT, "1", 10);
        firm.save(StockDesk.split(1, "ELM", 2, 1, 100));

        firm.desk.tick("ELM   710115P00020000", "0.5", 500);
        firm.desk.clock(StockDesk.NOW + 5);

        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    void aWaitingTradeGoesToTheOptionWithItsSymbolWhicheverRowIsFirst() {
        firm.stocks(100, "ELM");
        firm.save(fill(PUT));

        firm.desk.rig.apply(put("OTC-1"), put(PUT));

        firm.assertUnflagged("A", PUT, 5, -500);
    }

    @ParameterizedTest
    @CsvSource({"OTC-1, ELM   710115P00040000, true", "OTC-1, ELM-P40, true", "ELM   710115P00040000, OTC-1, false"})
    void aSecondOptionThatFitsASymbolFlagsTheHoldersOfAFirstThatIsNotNamedByIt(
            String first, String second, boolean isFlagged) {
        firm.stocks(100, "ELM");
        firm.save(fill(PUT), put(first));
        firm.restart();

        firm.save(put(second));
        long position = firm.desk.rig.ledger.applied().position();
        firm.restart();

        assertThat(firm.flags("A")).isEqualTo(isFlagged ? List.of(Reason.Cause.TWIN_OPTION) : List.of());
        assertThat(firm.flags("B")).isEmpty();
        firm.desk.send(new Dismissal("A", position, "kim", "checked"));
        firm.assertUnflagged("A", first, 5, -500);
    }

    @Test
    void itAlsoFlagsAnAccountWhoseTradeClosedTheFirst() {
        firm.stocks(100, "ELM");
        firm.desk.fill("A", "OTC-1", -5, "1", 5);
        firm.save(new Fill("listed", 1, "A", "", PUT, 5, Desk.price("1"), 10 * Desk.SECOND), put("OTC-1"));
        firm.restart();

        firm.save(put("ELM-P40"));
        long position = firm.desk.rig.ledger.applied().position();
        firm.restart();

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.TWIN_OPTION);
        firm.desk.send(new Dismissal("A", position, "kim", "checked"));
        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    void andSoDoesOneThatGetsItsExpiryLater() {
        firm.stocks(100, "ELM");
        firm.save(fill(PUT), put("OTC-1"), Rows.terms("ELM-P40 kind=put underlying=ELM strike=40 price=1"));
        assertThat(firm.flags("A")).isEmpty();

        firm.save(Rows.terms("ELM-P40 expiry=2071-01-15"));

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.TWIN_OPTION);
    }

    @Test
    void andOneWhoseStrikeIsCorrected() {
        firm.stocks(100, "ELM");
        firm.save(fill(PUT), put("OTC-1"));

        firm.save(
                Rows.terms("ELM-P40 kind=put underlying=ELM strike=45 price=1 expiry=2071-01-15"),
                Rows.terms("ELM-P40 strike=40"));

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.TWIN_OPTION);
    }

    @Test
    void theFlagEndsIfTheTwoNamesProveToBeOneOptions() {
        firm.stocks(100, "ELM");

        firm.save(put("OTC-1"), fill("OTC-1"), put("ELM-P40"), new SymbolChange("OTC-1", "ELM-P40"));

        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    void butNotWhileAThirdMayBeTheOneThatWasMeant() {
        firm.stocks(100, "ELM");
        firm.save(put("OTC-1"), fill("OTC-1"), put("OTC-2"), put("ELM-P40"));

        firm.save(new SymbolChange("OTC-1", "OTC-2"));
        firm.restart();
        assertThat(firm.flags("A")).containsExactly(Reason.Cause.TWIN_OPTION);

        firm.save(new SymbolChange("ELM-P40", "OTC-2"));
        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "A trade does not keep the name by which it came", withExceptions = AssertionError.class)
    void aTrueHolderIsNotFlaggedWhenAnotherOptionGetsItsTerms() {
        firm.stocks(100, "ELM");
        firm.save(put("OTC-1"), fill("OTC-1"));

        firm.save(put("ELM-P40"));

        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "A trade does not keep the name by which it came", withExceptions = AssertionError.class)
    void aTradeUnderAnOptionsOwnNameIsNotFlaggedByALateSplit() {
        firm.stocks(100, "ELM");
        firm.save(put("OTC-1"));
        firm.desk.clock(4 * DAY);
        firm.desk.fill("A", "OTC-1", 5, "1", 3 * DAY);

        firm.save(StockDesk.split(1, "ELM", 2, 1, 5 * DAY / 2));

        assertThat(firm.flags("A")).doesNotContain(Reason.Cause.LATE_SPLIT);
    }

    @Test
    void strikesThatMeetOnlyBetweenTwoRowsOfABatchFlagNobody() {
        firm.stocks(100, "ELM");
        firm.save(
                put("OTC-1"),
                fill("OTC-1"),
                Rows.terms("OTC-2 kind=put underlying=ELM strike=45 price=1 expiry=2071-01-15 stated_at=100"));

        firm.desk.rig.apply(
                Rows.terms("OTC-2 strike=40 stated_at=" + (StockDesk.NOW + 1)),
                Rows.terms("OTC-1 strike=35 stated_at=" + (StockDesk.NOW + 1)));

        assertThat(ContractDesk.terms(firm.desk, "OTC-2")).startsWith("OTC-2 40");
        assertThat(firm.flags("A")).isEmpty();
    }

    @Test
    void aTradeThatTwoOptionsFitGoesOnWaiting() {
        firm.stocks(100, "ELM");
        firm.save(put("OTC-1"), put("OTC-2"), fill(PUT));

        firm.desk.clock(StockDesk.NOW + 10);
        firm.save(Rows.terms("OTC-1 volatility=0.3 stated_at=" + (StockDesk.NOW + 5)));

        assertThat(firm.flags("A")).containsExactly(Reason.Cause.SUSPENSE);
    }

    @Test
    void aTargetsRootFindsItsOptionFromBeforeAMergerWithNoRatio() {
        firm.stocks(50, "ELM", "OAK");
        firm.save(put("OTC-1"), StockDesk.merger("ELM", "OAK", 100));
        firm.restart();

        assertThat(OsiNames.resolve(PUT, directory().at(50 * Desk.SECOND))).isEqualTo("OTC-1");
        assertThat(OsiNames.resolve(PUT.replace("ELM", "OAK"), directory().at(50 * Desk.SECOND)))
                .isNotEqualTo("OTC-1");
    }

    @Test
    void aBustThatCameUnderAnEarlySymbolIsADuplicateUnderTheOptionsName() {
        String early = PUT.replace(" ", "");
        firm.stocks(100, "ELM");
        firm.save(fill(early), new FillBust("oms", 2, fill(early)), put(PUT));

        assertThat(firm.desk.send(new FillBust("oms", 2, fill(PUT)))).isEqualTo(Outcome.DUPLICATE);
    }

    private static Input put(String name) {
        return ((InstrumentChange) Rows.terms("P kind=put underlying=ELM strike=40 price=1 expiry=2071-01-15"))
                .applyTo(null, _ -> null)
                .named(name);
    }

    private static Fill fill(String option) {
        return new Fill("oms", 1, "A", "", option, 5, Desk.price("1"), 10 * Desk.SECOND);
    }

    private static Input execution(String option) {
        Trade trade =
                (Trade) Rows.of(RowKind.EXECUTIONS, REPORT + "exec_id=E1 instrument=X quantity=2 price=1 time=10");
        return trade.corrected(option, trade.exactQuantity(), trade.price());
    }

    private void splitOnTheThird() {
        firm.stocks(100, "ELM");
        firm.save(
                Rows.terms("ELM-P40 kind=put underlying=ELM strike=40 price=1 expiry=2071-01-15"),
                Rows.terms("ELM-P80 kind=put underlying=ELM strike=80 price=2 expiry=2071-01-15"),
                StockDesk.split(1, "ELM", 2, 1, 5 * DAY / 2));
        firm.desk.clock(4 * DAY);
    }

    private Directory directory() {
        Ledger ledger = firm.desk.rig.ledger;
        InstrumentNames names = ledger.names().instruments();
        return Directory.of(
                IntStream.range(0, names.size())
                        .filter(names::survives)
                        .mapToObj(ledger::terms)
                        .filter(Objects::nonNull)
                        .toList(),
                names.aliases(),
                ledger.pastMeanings().all());
    }
}
