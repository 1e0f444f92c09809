package org.shortfall.fix.reports;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.client.TradeColumns;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Execution;
import org.shortfall.model.Kind;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Times;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.PastMeaning;

class CachingReaderTest {
    /** The option had another strike until the middle of a second in which reports are made. */
    private static final Directory DEFINED = Directory.of(
            RandomReports.INSTRUMENTS,
            Map.of(),
            List.of(new PastMeaning(
                    "ACME-MAR-C50",
                    Times.toNs(Instant.parse("2027-01-05T14:59:59.5Z")),
                    ReportReaderTest.defined("ACME-MAR-C50", Kind.CALL, "ACME", 100, "2027-03-19", "USD"))));

    private static FixSession session(@Nullable Integer bookTag, @Nullable String zone) {
        return new FixSession("venue", "4.4", "V", FixSession.DEFAULT_TARGET, null, null, bookTag, zone, null);
    }

    private static CachingReader reader(FixSession session, Directory directory) {
        return new CachingReader(session, new ReportReader(session, directory), new Brokers());
    }

    @ParameterizedTest
    @CsvSource({"1, 5001, ,", "2, , America/New_York, both", "3, 5001, , summaries", "4, 1, ,", "5, 448, ,"})
    void everyMessageIsReadAsTheGeneralReaderReadsIt(
            int seed, @Nullable Integer bookTag, @Nullable String zone, @Nullable String spreads) {
        FixSession session = session(bookTag, zone).withReports(spreads, null);
        CachingReader reader = reader(session, DEFINED);
        ReportReader general = new ReportReader(session, DEFINED);
        RandomReports reports = new RandomReports(new Random(seed + Long.getLong("reader.first", 0)), 0.3);
        for (int left = Integer.getInteger("reader.batches", 200); left > 0; left--) {
            List<String> messages = reports.next(100);
            Map<Integer, Object> read = byIndex(reader.read(RawMessages.of(messages), true));
            for (int i = 0; i < messages.size(); i++) {
                assertThat(read.get(i))
                        .as(messages.get(i))
                        .isEqualTo(expected(general.translate(messages.get(i)), session));
            }
        }
    }

    @Test
    void whatVenuesUsuallySendNeedsTheGeneralReaderOnlyOnce() {
        CachingReader reader = reader(session(null, null), Directory.of(RandomReports.INSTRUMENTS));
        List<String> kinds = List.of(
                "",
                "150=0|39=0|32=0|31=0",
                "1003=T|12=0.35|13=3",
                "12=0.005|13=1|136=1|137=-0.02|139=4",
                "167=OPT|541=20270319|201=1|202=50|1003=T");
        List<String> messages = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            String usual = "35=8|1=A%d|17=X%<d|37=O%<d|150=F|55=ACME|54=1|32=2%<d|31=49.%<d|60=20270105-14:30:00.%<03d"
                    .formatted(i);
            messages.add(Texts.message(usual, i == 500 ? "150=H|19=X0" : kinds.get(i % kinds.size())));
        }

        ReadBatch batch = reader.read(RawMessages.of(messages), true);

        assertThat(batch.others()).hasSize(1);
        assertThat(reader.generalReads()).isEqualTo(kinds.size() + 1);
    }

    private static @Nullable Object expected(Meaning meaning, FixSession session) {
        PlainFill fill = PlainFill.in(meaning, session);
        return meaning.reportsNoTrade() ? null : fill != null && fill.addTo(new TradeColumns(1)) ? fill : meaning;
    }

    private static Map<Integer, Object> byIndex(ReadBatch batch) {
        Map<Integer, Object> read = new HashMap<>();
        for (ReadBatch.Part part : batch.parts) {
            for (int row = 0; row < part.indexes().size(); row++) {
                read.put(
                        part.indexes().get(row),
                        switch (part) {
                            case ReadBatch.Others others -> others.meanings().get(row);
                            case ReadBatch.Fills fills -> fillAt(fills.rows(), row);
                        });
            }
        }
        return read;
    }

    private static PlainFill fillAt(TradeColumns rows, int row) {
        return new PlainFill(
                (Execution) Unsaved.withoutOrder(rows.get(row)),
                rows.get(row) instanceof OrderFill fill ? fill.order() : "",
                rows.details().hasTradeId(row) ? rows.details().tradeIds().get(row) : "",
                rows.details().charges(row));
    }
}
