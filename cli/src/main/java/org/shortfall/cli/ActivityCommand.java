package org.shortfall.cli;

import java.util.Locale;
import java.util.Objects;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Activity;
import org.shortfall.model.Times;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "activity", description = "List an account's fills and cash between two times or positions.")
final class ActivityCommand extends Subcommand {
    @Parameters(paramLabel = "ACCOUNT")
    private String account;

    @Mixin
    private SpanOptions span;

    @Mixin
    private ListOptions list;

    @Mixin
    private ReadOptions reads;

    @Override
    protected void run() {
        Seen<Activity> seen = reads.askPast(past -> past.activity(account, span.from(), span.to(), list.limit()));
        Activity activity = seen.value();
        if (list.isJson()) {
            printJson(JsonViews.enveloped(seen, JsonViews::activity));
            return;
        }
        TextTable table =
                new TextTable().add("TIME", "POSITION", "KIND", "BOOK", "INSTRUMENT", "QUANTITY", "PRICE", "CASH", "");
        for (Activity.Item item : activity.items()) {
            table.add(
                    Times.format(item.tag().timeNs()),
                    item.tag().position(),
                    item.type().name().toLowerCase(Locale.ROOT),
                    Objects.toString(item.book(), ""),
                    Objects.toString(item.instrument(), ""),
                    new TextTable.Plain(item.quantity()),
                    new TextTable.Plain(item.price()),
                    item.amount(),
                    item.currency());
        }
        table.print(out());
        out().println((activity.items().size() < activity.total() ? "The latest " : "")
                + activity.items().size() + " of " + activity.total() + ". "
                + AnswerText.span(activity.from(), activity.to()));
        ReadOptions.printIfStale(seen, out());
    }
}
