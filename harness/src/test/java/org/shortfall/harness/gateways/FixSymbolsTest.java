package org.shortfall.harness.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadInstruments;

class FixSymbolsTest {
    @Test
    void nearlyEveryOptionGoesByItsTermsAndNoTwoInstrumentsAlike() {
        WorkloadInstruments instruments = new Workload(new BookShape(0.1, 1, false, true)).instruments();
        FixSymbols symbols = new FixSymbols(instruments, true);
        List<String> fields = instruments
                .definitions()
                .map(each -> symbols.of(each.instrument()))
                .toList();
        long options =
                instruments.definitions().filter(each -> each.kind().isOption()).count();
        assertThat(Set.copyOf(fields)).hasSameSizeAs(fields);
        assertThat(fields.stream().filter(each -> each.contains("167=OPT")).count())
                .isBetween(options * 9 / 10, options);
    }
}
