package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.shortfall.client.TradeColumns;
import org.shortfall.model.Input;

/** A batch's messages as they were read, in order. Those that report no trade are left out. */
final class ReadBatch {
    /** Consecutive messages that were read in one way. */
    sealed interface Part {
        /** The place of each in the batch. */
        IntArrayList indexes();
    }

    /** A row for each {@link PlainFill}. */
    record Fills(TradeColumns rows, IntArrayList indexes) implements Part {}

    /** Messages that the {@link Planner} must decide. */
    record Others(List<Meaning> meanings, IntArrayList indexes) implements Part {}

    /** Where other messages come between the fills, a part may have only a few. */
    private static final int ROWS_IN_LATER_PART = 16;

    final RawMessages messages;
    final ReportReader reader;
    final List<Part> parts = new ArrayList<>();

    ReadBatch(RawMessages messages, ReportReader reader) {
        this.messages = messages;
        this.reader = reader;
    }

    /** The columns for the next fill. The caller calls {@link #addedFill} if it adds one. */
    TradeColumns rows() {
        if (parts.isEmpty() || !(parts.getLast() instanceof Fills)) {
            int expected = parts.isEmpty() ? messages.size() : ROWS_IN_LATER_PART;
            parts.add(new Fills(new TradeColumns(expected), new IntArrayList(expected, -1)));
        }
        return ((Fills) parts.getLast()).rows;
    }

    void addedFill(int index) {
        parts.getLast().indexes().addInt(index);
    }

    void addOther(int index, Meaning meaning) {
        if (!parts.isEmpty() && parts.getLast().indexes().isEmpty()) {
            parts.removeLast();
        }
        if (parts.isEmpty() || !(parts.getLast() instanceof Others)) {
            parts.add(new Others(new ArrayList<>(), new IntArrayList()));
        }
        ((Others) parts.getLast()).meanings.add(meaning);
        parts.getLast().indexes().addInt(index);
    }

    List<Meaning> others() {
        return parts.stream()
                .flatMap(part -> part instanceof Others others ? others.meanings.stream() : Stream.empty())
                .toList();
    }

    /** By message, the accounts that it concerns. One that reports no trade has none. */
    List<Set<String>> accounts() {
        List<Set<String>> accounts = new ArrayList<>(Collections.nCopies(messages.size(), Set.of()));
        for (Part part : parts) {
            for (int row = 0; row < part.indexes().size(); row++) {
                Set<String> own = switch (part) {
                    case Fills fills -> Set.of(((Input.ForAccount) fills.rows.get(row)).account());
                    case Others others -> others.meanings.get(row).accounts();
                };
                accounts.set(part.indexes().getInt(row), own);
            }
        }
        return accounts;
    }

    boolean hasOthers() {
        return parts.size() > 1 || (parts.size() == 1 && parts.getFirst() instanceof Others);
    }
}
