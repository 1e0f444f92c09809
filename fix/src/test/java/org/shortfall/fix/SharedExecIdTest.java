package org.shortfall.fix;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Side;

/** Some venues give every leg of a strip one ExecID, so a trade that is booked under it need not be the one that was rejected. */
class SharedExecIdTest extends BookerFixture {
    private static final String BOOKED = "17=1|55=ESH7|167=FUT";

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "55=ES|541=20310620; true",
                "55=ES|541=20310620; false",
                "55=ESH7|31=51|423=99; true",
                "55=ESH7|31=51|423=99; false",
                "55=ESH7|32=7|423=99; true"
            })
    void aRejectedLegFlagsWhateverItsSiblingDoes(String other, boolean isRejectedFirst) {
        List<String> legs = List.of(report("17=1|167=FUT|" + other), report(BOOKED));
        (isRejectedFirst ? legs : legs.reversed()).forEach(this::book);
        assertFlagged("ESH7 10");

        legs.forEach(this::book);
        dismissAll();
        legs.forEach(this::book);
        assertHolds("ESH7 10");
    }

    @Test
    void aSecondRejectedLegOutlastsTheBookingOfTheFirst() {
        book(report(BOOKED + "|423=99"), report(BOOKED + "|31=51|423=99"));
        book(report(BOOKED));
        assertFlagged("ESH7 10");
    }

    @Test
    void theSameTradeEndsTheDoubt() {
        book(report("17=1|55=ES|167=FUT|200=202703|423=99"));
        assertFlagged();
        book(report(BOOKED));
        assertHolds("ESH7 10");
    }

    @Test
    void soDoesAFileThatNamesItsContractOtherwise() {
        book(report("17=1|55=ES|167=FUT|541=20310620"));
        assertFlagged();
        load("1", 0, Side.BUY, "ESH7", 10, 50);
        assertHolds("ESH7 10");
    }
}
