package org.shortfall.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.span.SpanReader;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import org.shortfall.model.span.SpanFile;

/** {@code load span}. The whole file is read and checked before any of it is sent. */
record SpanLoad(Path path, @Nullable LocalDate validThrough, int rateClass) {
    static final String KIND = "span";

    void run(ClientOption client, PrintWriter out) throws IOException {
        try (InputStream in = Files.newInputStream(CsvOptions.rereadable(path));
                ShortfallClient cluster = client.connect()) {
            SpanFile read = SpanReader.read(in, rateClass);
            SpanFile file = validThrough == null ? read : read.validThrough(validThrough);
            Ack ack = cluster.loadSpan(file).join();
            if (ack.outcome() == Outcome.REFUSED) {
                throw new InvalidInputException(ack.reason());
            }
            out.println(TextTable.printable(String.format(
                    Locale.ROOT,
                    "span: %s: %s, valid through %s. Contracts: %,d",
                    ack.outcome().name().toLowerCase(Locale.ROOT),
                    file.header().describe(),
                    file.header().validThrough(),
                    file.contracts())));
        } catch (InvalidInputException e) {
            throw new InvalidInputException(
                    "nothing was loaded from " + path + ": " + TextTable.printable(String.valueOf(e.getMessage())));
        }
    }
}
