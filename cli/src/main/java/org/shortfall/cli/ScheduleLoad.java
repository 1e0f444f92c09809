package org.shortfall.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.shortfall.cli.csv.BadRows;
import org.shortfall.cli.csv.ControlTotals;
import org.shortfall.cli.csv.CsvTable;
import org.shortfall.cli.csv.FileSlice;
import org.shortfall.client.Ack;
import org.shortfall.client.ScheduleUpload;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import org.shortfall.model.rows.ScheduleRows;

/** {@code load schedules}. The whole file is checked first, and each schedule is then sent as one input. */
record ScheduleLoad(Path path, CsvTable table, ExpectedTotals expected) {
    private record Reading(ScheduleRows rows, BadRows bad, ControlTotals totals) {}

    void run(ShortfallClient cluster, PrintWriter out, PrintWriter err) {
        Reading file = check();
        List<Ack> acks = ScheduleUpload.send(file.rows.schedules(), cluster::submitAll);
        List<Outcome> outcomes = acks.stream().map(Ack::outcome).toList();
        out.printf(
                Locale.ROOT,
                "schedules: %,d saved, %,d duplicate, %,d refused%n",
                Collections.frequency(outcomes, Outcome.SAVED),
                Collections.frequency(outcomes, Outcome.DUPLICATE),
                Collections.frequency(outcomes, Outcome.REFUSED));
        err.println(TextTable.printable("Read " + file.totals + "."));
        table.notes().forEach(note -> err.println(TextTable.printable(note)));
        if (outcomes.contains(Outcome.REFUSED)) {
            throw new InvalidInputException(acks.stream()
                    .filter(ack -> ack.outcome() == Outcome.REFUSED)
                    .map(ack -> TextTable.printable(ack.reason()))
                    .collect(Collectors.joining("\n  ", "these schedules of " + path + " were not loaded:\n  ", "")));
        }
    }

    private Reading check() {
        Reading first = read();
        Reading file = table.needsAnotherReading() ? read() : first;
        file.totals.checkTrailers(file.bad);
        LoadCommand.requireNone(file.bad, "nothing was loaded from " + path + ", which has");
        expected.check(file.totals);
        return file;
    }

    private Reading read() {
        Reading file = new Reading(new ScheduleRows(), new BadRows(), table.newTotals());
        table.forEach(FileSlice.WHOLE, (fields, _) -> file.rows.add(fields), file.bad, file.totals);
        return file;
    }
}
