package org.shortfall.harness.drive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.workload.FillStream;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Side;
import org.shortfall.model.Trade;

/** Makes one source's fills as the run sends them: numbered, or as executions. */
final class FillMaker {
    private static final int ID_LENGTH = 20;

    private final Stage stage;
    private final String source;
    private final LocalDate tradeDate;

    /** The run's start and the source, which keep ids apart where sources share a FIX session, and then the number. */
    private final byte[] id;

    private final int numberFrom;

    FillMaker(Stage stage, Source source) {
        this.stage = stage;
        Run run = stage.run();
        this.source = run.sourceName(source);
        tradeDate = LocalDate.ofInstant(Instant.ofEpochMilli(run.startMs()), ZoneOffset.UTC);
        String prefix = Long.toString(run.startMs(), Character.MAX_RADIX) + (char) ('A' + source.index());
        id = Arrays.copyOf(prefix.getBytes(US_ASCII), ID_LENGTH);
        numberFrom = prefix.length();
    }

    /** The fill at which the stream stands. */
    Trade make(FillStream fills) {
        int factor = stage.terms().splitFactor(fills.instrument(), fills.timeNs());
        String account = stage.workload().accounts().name(fills.account());
        String book = WorkloadAccounts.bookName(fills.book());
        String instrument = stage.workload().instruments().name(fills.instrument());
        long quantity = fills.quantity() * factor;
        long price = fills.priceCents() * WorkloadInstruments.CENT / factor;
        long timeNs = stage.run().sourceTimeNs(fills.timeNs());
        if (stage.run().route() == FillRoute.NUMBERED) {
            return new Fill(source, fills.sequence(), account, book, instrument, quantity, price, timeNs);
        }
        Side side = quantity < 0 ? Side.SELL : Side.BUY;
        ExecutionId identity = new ExecutionId(source, tradeDate, execId(fills.sequence()), account, side);
        return new Execution(identity, book, instrument, Math.abs(quantity), price, timeNs);
    }

    private String execId(long sequence) {
        long left = sequence;
        for (int at = ID_LENGTH - 1; at >= numberFrom; at--, left /= 10) {
            id[at] = (byte) ('0' + left % 10);
        }
        return new String(id, US_ASCII);
    }
}
