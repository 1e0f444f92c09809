package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.model.Account;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Movement;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Records;
import org.shortfall.storage.StorageOptions;

class RepricingAuditTest {
    /** The model asks 1,120.48 at the opening marks, 1,119.73 with the put at 4.01, and 1,181.66 with the stock at 98 and the put at 5. */
    @Test
    void aRepricingIsAMoveOfPricesAndASuppliedVectorAChangeOfTerms(@TempDir Path data) {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(new Records(
                    1,
                    List.of(
                            stock("ACME", 100),
                            Instrument.option("PUT", Kind.PUT, 4 * ONE, "ACME", 100 * ONE),
                            Account.complete("A", Method.PORTFOLIO, BigDecimal.ZERO),
                            new OpeningPosition("A", "", "PUT", -1),
                            new Tick("PUT", 4 * ONE + ONE / 100, 1),
                            new Scenarios("PUT", Collections.nCopies(Scenarios.POINTS, 20 * ONE), 100 * ONE))));
            files.snapshot();
            files.commit(new Records(
                    2,
                    List.of(
                            new Tick("PUT", 5 * ONE, 2),
                            new Tick("ACME", 98 * ONE, 2),
                            new Tick("ACME", 100 * ONE, 3))));
        }
        Audit audit = Audit.of(data, null);

        assertThat(byPricesAndTerms(audit.why("A", 4, 5))).containsExactly(-0.75, 0.0);
        assertThat(byPricesAndTerms(audit.why("A", 5, 6))).containsExactly(0.0, 880.27);
        assertThat(byPricesAndTerms(audit.why("A", 6, 8))).containsExactly(-818.34, 0.0);
        assertThat(byPricesAndTerms(audit.why("A", 8, 9))).containsExactly(818.34, 0.0);
        assertThat(byPricesAndTerms(audit.why("A", 4, 8))).containsExactly(61.18, 0.0);
    }

    private static List<Double> byPricesAndTerms(Movement movement) {
        return Stream.of(movement.prices(), movement.terms())
                .map(change -> change.requirement().doubleValue())
                .toList();
    }
}
