package org.shortfall.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Validator;

/** What can be found wrong with a list of inputs before any of it is sent. */
public final class ListChecks {
    private record Position(String account, String book, String instrument) {}

    private ListChecks() {}

    /** Throws {@link InvalidInputException} for a name that can't be sent, or a position that is opened twice. */
    public static void requireSendable(List<? extends Input> inputs) {
        if (inputs instanceof TradeColumns) {
            // Its rows were checked as they were added.
            return;
        }
        Set<Position> opened = new HashSet<>();
        for (Input input : inputs) {
            if (input instanceof OrderFill fill) {
                Validator.name("order", fill.order());
                Validator.names(fill.execution());
            } else {
                Validator.names(input);
            }
            // A shard takes an equal row for a repeat, so two equal lots would count once.
            if (input instanceof OpeningPosition lot
                    && !opened.add(new Position(lot.account(), lot.book(), lot.instrument()))) {
                throw new InvalidInputException("account %s has two rows for %s%s: add its lots up into one"
                        .formatted(
                                lot.account(), lot.instrument(), lot.book().isEmpty() ? "" : " in book " + lot.book()));
            }
        }
    }
}
