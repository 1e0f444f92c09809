package org.shortfall.harness.gateways;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;

/** The fields by which a report names each instrument. An option goes by its terms, unless they fit another too. */
final class FixSymbols {
    private final Map<String, String> fields = new HashMap<>();
    private final WireText strike = new WireText(FixWriter.TIME_PATTERN);

    /** @param byTerms false if terms change during the run */
    FixSymbols(WorkloadInstruments instruments, boolean byTerms) {
        instruments
                .definitions()
                .collect(Collectors.groupingBy(each -> byTerms ? termsOf(each) : nameOf(each)))
                .forEach((shared, all) ->
                        all.forEach(each -> fields.put(each.instrument(), all.size() == 1 ? shared : nameOf(each))));
    }

    String of(String instrument) {
        return Objects.requireNonNull(fields.get(instrument));
    }

    private static String nameOf(Instrument instrument) {
        return "55=" + instrument.instrument() + FixWriter.SOH;
    }

    private String termsOf(Instrument instrument) {
        LocalDate expiry = instrument.expiry();
        if (!instrument.kind().isOption() || expiry == null) {
            return nameOf(instrument);
        }
        return "55=%s|167=OPT|541=%s|201=%s|202=%s|"
                .formatted(
                        instrument.underlying(),
                        expiry.format(DateTimeFormatter.BASIC_ISO_DATE),
                        instrument.kind() == Kind.CALL ? "1" : "0",
                        strike.clear().price(instrument.strike()))
                .replace('|', FixWriter.SOH);
    }
}
