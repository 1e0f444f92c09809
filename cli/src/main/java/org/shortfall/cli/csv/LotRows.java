package org.shortfall.cli.csv;

import java.util.List;
import java.util.function.Consumer;
import org.shortfall.model.InvalidInputException;

/** Finds the rows that only break the position above them down into tax lots. It serves one pass over one part. */
final class LotRows {
    private static final String LEVEL = Qualifier.LEVEL.column();

    private final Consumer<String> notes;
    private List<String> position = List.of();

    LotRows(Consumer<String> notes) {
        this.notes = notes;
    }

    /** Refuses a lot that follows no row of its whole position, as passing over that would lose the position. */
    boolean isLot(Row row) {
        if (!row.header().qualifies(LEVEL)) {
            return false;
        }
        String level = row.cell(LEVEL);
        List<String> holding = List.of(row.cell("account"), row.cell("book"), row.cell("instrument"));
        if (!level.equalsIgnoreCase("lot")) {
            if (!level.matches("(?i)summary|detail|")) {
                throw new InvalidInputException("level '%s' is neither a position nor a lot: leave the row out"
                        .formatted(Row.shortened(level)));
            }
            position = holding;
            return false;
        } else if (!holding.equals(position)) {
            throw new InvalidInputException(
                    "it is a lot, and follows no row of its whole position: export the summary too");
        }
        notes.accept("Rows of lots were passed over, as the rows of their positions include them.");
        return true;
    }
}
