package org.shortfall.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Tick;

class RecordsTest {
    static final Records SAMPLE = new Records(
            42,
            List.of(
                    new Account("A", Method.PORTFOLIO, new BigDecimal("-10.5")),
                    Instrument.stock("XYZ", 45),
                    Instrument.option("XYZ-P", Kind.PUT, 2, "XYZ", 50),
                    new Scenarios("XYZ-P", Collections.nCopies(Scenarios.POINTS, 7L)),
                    new CashMovement("bank", 1, "A", BigDecimal.TEN, "USD"),
                    new Tick("XYZ", 46, 1_000),
                    new SettledRange("bank", 1, 9),
                    new CloseSource("bank")));

    @Test
    void everyKindOfInputRoundTrips() {
        assertThat(Body.decode(SAMPLE.encode())).isEqualTo(SAMPLE);
    }

    /** Journals hold these bytes, so renaming a record or one of its components would make them unreadable. */
    @Test
    void storedRecordsStayReadable() throws IOException {
        try (InputStream golden = RecordsTest.class.getResourceAsStream("records-v1.bin")) {
            assertThat(Body.decode(golden.readAllBytes())).isEqualTo(SAMPLE);
        }
    }

    @Test
    void aMissingComponentIsRefusedByName() {
        assertRefused(Map.of("Account", Map.of("account", "A", "cash", 1)), "method");
    }

    @Test
    void aValuePastALimitIsRefusedByName() {
        assertRefused(Map.of("SettledRange", Map.of("source", "s", "first", -1, "last", 1)), "sequence -1");
    }

    @Test
    void aClassThatIsNoInputIsRefused() {
        assertRefused(Map.of("Tag", Map.of()), "Tag");
    }

    private static void assertRefused(Map<String, ?> record, String cause) {
        byte[] body = new ByteWriter()
                .u8(Body.RECORDS)
                .i64(1)
                .bytes(Smile.encode(List.of(record)))
                .toArray();
        assertThatThrownBy(() -> Body.decode(body))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(cause);
    }
}
