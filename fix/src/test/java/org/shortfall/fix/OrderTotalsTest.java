package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A report of no trade that states all the charges of its order, which has two fills of 10 shares at 50. */
class OrderTotalsTest extends BookerFixture {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            # What each fill states, what the total states, the equity, and whether the account is flagged.
            '';   150=B|12=25|13=3|136=1|137=5|139=2|118=1030; -30; false
            '';   150=B|12=0.1|13=1;             -2; false
            '';   150=B|12=0.01|13=2;           -10; false
            '';   150=3|12=8;                    -8; false
            '';   150=4|12=8;                    -8; false
            '';   150=I|39=2|12=8;               -8; false
            '';   150=B|12=8|59=1|425=20;        -8; false
            '';   150=B|118=1000;                 0; false
            '';   150=0|14=0|12=8;                0; false
            '';   150=4|14=0|12=8;                0; false
            12=4; 150=B|12=8;                    -8; false
            12=4; 150=B|118=1008;                -8; false
            12=4; 150=B|12=8|136=1|137=5;       -13; false
            12=4; 150=B|12=9;                    -8; true
            '';   150=B|118=1030;                 0; true
            '';   150=B|12=8|120=EUR;            -8; true
            '';   150=B|12=8|59=1;               -8; true
            '';   150=B|12=8|37=;                 0; true
            '';   150=B|12=8|13=6;                0; true
            '';   150=B|518=1|519=1|520=8;        0; true
            """)
    void itsChargesAreBookedOnceOrFlagged(String ofFill, String ofTotal, String equity, boolean isFlagged) {
        book(report("17=1|" + ofFill), report("17=2|" + ofFill), total("17=3|" + ofTotal));
        restart();
        book(total("17=3|" + ofTotal), total("17=4|" + ofTotal));
        assertThat(positions(account)).containsExactly("ACME 20");
        assertEquity(equity);
        assertThat(cluster.margin(account).incomplete())
                .as("flagged: %s", cluster.margin(account).reasons())
                .isEqualTo(isFlagged);
    }

    @Test
    void anotherTotalOfTheSameOrderIsFlagged() {
        book(report("17=1"), total("17=2|150=B|12=8"), total("17=3|150=B|12=9"));
        assertFlagged("ACME 10");
        assertEquity("-8");
    }

    @Test
    void aLaterBustLeavesTheTotalInDoubt() {
        book(report("17=1"), report("17=2"), total("17=3|150=B|12=8"));
        book(report("17=4|150=H|19=1"));
        assertFlagged("ACME 10");
    }

    @Test
    void aTotalThatIsDatedAfterItsChargedFillsIsFlagged() {
        book(report("17=1|12=8|" + at(-1, "23:59:00")), total("17=2|150=B|12=8|" + at(0, "00:01:00")));
        assertFlagged("ACME 10");
    }

    @Test
    void aTotalDoesNotRepeatTheChargesOfItsOrdersSummaries() {
        declare("summaries");
        String legs = "555=2|600=ACME|624=1|623=1|637=50|600=BETA|624=2|623=1|637=20";
        book(report("17=S|55=PAIR|442=3|31=30|12=8|" + legs), total("17=T|150=B|55=PAIR|442=3|12=8|" + legs));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-8");
    }

    private String total(String fields) {
        return report("32=0|31=0|6=50|" + (fields.contains("|14=") ? "" : "14=20|") + fields);
    }

    @Test
    void aTotalThatIsStatedAgainOnAnotherDateIsFlagged() {
        book(report("17=1|" + at(-1, "20:00:00")), total("17=2|150=3|12=8|" + at(-1, "21:00:00")));
        assertHolds("ACME 10");
        book(total("17=3|150=B|12=8"));
        assertFlagged("ACME 10");
    }

    @Test
    void soIsAChargedFillOfAnotherDateThanItsTotal() {
        book(total("17=2|150=B|12=8|" + at(-1, "23:59:00")));
        book(report("17=1|12=8"));
        assertFlagged("ACME 10");
    }

    @Test
    void soIsABustOfAnotherDateThanItsTotal() {
        book(report("17=1|" + at(-1, "20:00:00")), total("17=2|150=B|12=8"));
        book(report("17=3|150=H|19=1"));
        assertFlagged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTotalUnderAnotherOrderIdMayRepeatTheChargesOfFills(boolean isTotalFirst) {
        for (int order = 1; order <= 2; order++) {
            dismissAll();
            List<String> reports = List.of(
                    report("17=F%d|37=OLD%1$d|12=8".formatted(order)),
                    total("17=T%d|37=NEW%1$d|150=B|12=8".formatted(order)));
            (isTotalFirst ? reports.reversed() : reports).forEach(this::book);
            assertFlagged("ACME " + 10 * order);
        }
    }

    @Test
    void totalsThatPassTheirFillsFlagOnlyUntilThoseCome() {
        book(total("17=T1|37=O1|150=B|12=8"), total("17=T2|37=O2|150=B|12=8"));
        book(report("17=1|37=O1|12=8"), report("17=2|37=O2|12=8"), report("17=2|37=O2|12=8"));
        assertHolds("ACME 20");
        assertEquity("-16");
    }

    @ParameterizedTest
    @CsvSource({"9, 12:00:00", "3, 12:00:01"})
    void aFillThatItsTotalCannotIncludeIsFlagged(int commission, String time) {
        book(report("17=1"), total("17=2|150=D|39=1|12=8"));
        book(report("17=3|12=" + commission + "|" + at(0, time)));
        assertFlagged("ACME 20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"55=BETA", "54=2"})
    void twoOrdersWithOneOrderIdAreFlagged(String other) {
        book(report("17=1"), total("17=2|150=B|12=8"), total("17=3|150=B|12=8|" + other));
        assertFlagged("ACME 10");
    }
}
