package org.shortfall.cli;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Margin;
import org.shortfall.model.Movement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "why", description = "Show why an account's answer moved between two times or positions.")
final class WhyCommand extends Subcommand {
    private static final int MOVERS_SHOWN = 20;

    @Parameters(paramLabel = "ACCOUNT")
    private String account;

    @Mixin
    private SpanOptions span;

    @Mixin
    private ReadOptions reads;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    protected void run() {
        Seen<Movement> seen = reads.askPast(past -> past.why(account, span.from(), span.to()));
        Movement movement = seen.value();
        if (json) {
            printJson(JsonViews.enveloped(seen, JsonViews::movement));
            return;
        }
        TextTable table = new TextTable().add(account, "EQUITY", "REQUIREMENT", "EXCESS");
        add(table, movement.from().position(), movement.before());
        add(table, movement.isOverridden() ? "  Prices and overrides" : "  Prices", movement.prices());
        add(table, "  Terms", movement.terms());
        add(table, "  Cash", movement.cash());
        add(table, "  Trades", movement.trades());
        add(table, movement.to().position(), movement.after());
        table.print(out());
        printMovers(movement.instruments());
        out().println(AnswerText.span(movement.from(), movement.to()));
        if (movement.isOverridden()) {
            String marks =
                    movement.namedOverrides().isEmpty() ? "a mark" : String.join(", ", movement.namedOverrides());
            out().println("PRICE OVERRIDDEN: an operator's price stands for " + TextTable.printable(marks)
                    + " at the start or the end, so the move is not all the market's.");
        }
        AnswerText.printReasons(movement.after().reasons(), out());
        ReadOptions.printIfStale(seen, out());
    }

    private void printMovers(List<Movement.Mover> movers) {
        if (movers.isEmpty()) {
            return;
        }
        TextTable table = new TextTable().add("INSTRUMENT", "EQUITY", "REQUIREMENT", "EXCESS", "QUANTITY", "MARK");
        for (Movement.Mover mover : movers.subList(0, Math.min(MOVERS_SHOWN, movers.size()))) {
            // A class or a group has charges, but is never held.
            boolean wasHeld = mover.markBefore() != null || mover.markAfter() != null;
            table.add(
                    mover.instrument(),
                    mover.equity(),
                    mover.requirement(),
                    mover.equity().subtract(mover.requirement()),
                    wasHeld ? change(mover.quantityBefore(), mover.quantityAfter()) : "",
                    change(mover.markBefore(), mover.markAfter()));
        }
        out().println();
        table.print(out());
    }

    private static String change(@Nullable BigDecimal before, @Nullable BigDecimal after) {
        return Stream.of(before, after)
                .filter(Objects::nonNull)
                .map(BigDecimal::toPlainString)
                .distinct()
                .collect(Collectors.joining(" to "));
    }

    private static void add(TextTable table, long position, Margin margin) {
        String label = "At " + position + (margin.incomplete() ? " (INCOMPLETE)" : "")
                + (margin.overridden() ? " (OVERRIDDEN)" : "");
        table.add(label, margin.equity(), margin.requirement(), margin.excess());
    }

    private static void add(TextTable table, String cause, Movement.Change change) {
        table.add(cause, change.equity(), change.requirement(), change.equity().subtract(change.requirement()));
    }
}
