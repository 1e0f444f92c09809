package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.OsiNames;
import org.shortfall.model.rows.RowKind;

/** A sender finds an option that has a name of the firm's own by its OSI symbol, from what a shard tells of its instruments. */
class OsiNamesTest {
    private static final long DAY = 86_400;
    private static final String PUT = "ELM   710115P00040000";

    private final StockDesk firm = new StockDesk();

    @ParameterizedTest
    @CsvSource({
        "C, C-KO-40, underlying=KO, false",
        "Z, Z-KO-40, underlying=KO, false",
        "KO, C-KO-40, underlying=KO, true",
        "HEI, HEI.A-P40, underlying=HEI.A, false",
        "KO, KO-P40, underlying=KO deliverable=50, false",
        "KO, KO-P40, underlying=KO multiplier=150, false",
        "KO1, KO1-P40, underlying=KO deliverable=50, true",
        "SPX, SPX-P40, underlying=SPX settles=pm, false",
        "SPX, SPX-P40, underlying=SPX settles=am, true",
        "SPXW, SPXW-P40, underlying=SPX settles=pm, true",
        "CL, CL-P40, underlying=CLH1 multiplier=100, false"
    })
    void aSymbolFindsOnlyTheContractThatItsRootImplies(String root, String name, String terms, boolean isFound) {
        firm.stocks(50, "C", "KO", "HEI.A");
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
