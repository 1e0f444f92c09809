package org.shortfall.cli;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.shortfall.client.Seen;
import org.shortfall.commands.Subcommand;
import org.shortfall.gateway.JsonViews;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Moment;
import org.shortfall.model.Quantity;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Supposition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "what-if", description = "Show an account's answer after proposed changes. It changes nothing.")
final class WhatIfCommand extends Subcommand {
    private static final Pattern TRADE = Pattern.compile("(.+)=([-+]?[0-9.]+)(?:@(.+))?");

    @Parameters(paramLabel = "ACCOUNT")
    private String account;

    @Option(
            names = "--fill",
            paramLabel = "INSTRUMENT=QUANTITY[@PRICE]",
            description = "A trade; at the mark by default.")
    private List<String> fills = new ArrayList<>();

    @Mixin
    private ShockOptions shock;

    @Option(names = "--cash", paramLabel = "AMOUNT", description = "A deposit in USD, or a withdrawal if negative.")
    private String cash = "0";

    @Mixin
    private AtOption at;

    @Mixin
    private ReadOptions reads;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    protected void run() {
        Moment moment = at.moment();
        Supposition supposition = supposition();
        reads.print(
                moment == null
                        ? ReadOptions.about(account, new Query.WhatIf(account, null, supposition))
                        : (cluster, consistency) -> cluster.past(consistency).whatIf(account, moment, supposition),
                forecast -> forecast.actual().stale(),
                this::print);
    }

    private void print(Seen<Forecast> seen) {
        Forecast forecast = seen.value();
        if (json) {
            printJson(JsonViews.enveloped(seen, JsonViews::forecast));
            return;
        }
        out().println(AnswerText.title(forecast.actual(), forecast.supposed()));
        AnswerText.figures(
                        new TextTable().add("", "ACTUAL", "SUPPOSED"),
                        forecast.actual().margin(),
                        forecast.supposed())
                .print(out());
        out().println(AnswerText.tagAndAge(forecast.actual()));
        AnswerText.printReasons(
                Stream.concat(forecast.actual().reasons().stream(), forecast.supposed().reasons().stream())
                        .distinct()
                        .toList(),
                out());
    }

    private Supposition supposition() {
        Map<String, Long> marks = new HashMap<>();
        shock.prices().forEach((instrument, price) -> marks.put(instrument, Decimals.of("--price", price)));
        BigDecimal amount = Decimals.parseNumber("--cash", cash);
        return new Supposition(
                Decimals.of("--move", shock.move()),
                marks,
                fills.stream().map(WhatIfCommand::trade).toList(),
                Map.of(Instrument.BASE_CURRENCY, amount));
    }

    private static Supposition.Trade trade(String text) {
        Matcher parts = TRADE.matcher(text);
        if (!parts.matches()) {
            throw new InvalidInputException("--fill '" + text + "' should look like ACME=100 or ACME=-100@45.50");
        }
        String price = parts.group(3);
        return new Supposition.Trade(
                parts.group(1), Quantity.parse(parts.group(2)), price == null ? null : Decimals.parse("price", price));
    }
}
