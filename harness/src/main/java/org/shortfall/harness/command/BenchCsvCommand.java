package org.shortfall.harness.command;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.commands.Subcommand;
import org.shortfall.commands.TableWriter;
import org.shortfall.harness.workload.OpeningBook;
import org.shortfall.harness.workload.Workload;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Scenarios;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The benchmark's book as the files that {@code load} reads. */
@Command(
        name = "csv",
        description = "Write the benchmark's book as instruments.csv, scenarios.csv, accounts.csv and positions.csv.")
final class BenchCsvCommand extends Subcommand {
    @Mixin
    private BookOptions options = new BookOptions();

    @Parameters(paramLabel = "DIR", description = "The folder for the files, which must not have them yet.")
    private Path folder = Path.of("");

    @Override
    protected void run() throws IOException {
        Workload workload = new Workload(options.shape());
        OpeningBook book = new OpeningBook(workload);
        Files.createDirectories(folder);
        write(
                "instruments",
                "instrument,kind,price,multiplier,underlying,strike,contract_margin,liquid_quantity,addon_rate,feed,"
                        + "expiry,option_rate,move_down,move_up,class,group,offset,spread_margin,settles,interest_rate",
                workload.instruments().definitions().map(BenchCsvCommand::cells));
        write(
                "scenarios",
                "instrument,underlying_price,down5,down4,down3,down2,down1,up1,up2,up3,up4,up5",
                workload.instruments().scenarios().map(BenchCsvCommand::cells));
        write(
                "accounts",
                "account,method,cash",
                book.accounts().stream()
                        .map(account -> List.of(
                                account.account(),
                                lowerCase(account.method()),
                                account.cash().setScale(2))));
        write(
                "positions",
                "account,book,instrument,quantity,price",
                IntStream.range(0, workload.accounts().count())
                        .boxed()
                        .flatMap(book::positions)
                        .map(held -> List.of(
                                held.account(),
                                held.book(),
                                held.instrument(),
                                held.quantity(),
                                held.price() == null ? "" : number(held.price()))));
    }

    private void write(String kind, String columns, Stream<? extends List<?>> rows) throws IOException {
        Path file = folder.resolve(kind + ".csv");
        if (Files.exists(file)) {
            throw new InvalidInputException(file + " already exists");
        }
        try (Writer out = Files.newBufferedWriter(file);
                TableWriter table = new TableWriter(out, List.of(columns.split(",", -1)))) {
            rows.forEachOrdered(table::write);
        }
    }

    private static List<?> cells(Instrument instrument) {
        RiskTerms risk = instrument.risk();
        boolean thin = instrument.liquidQuantity() != Instrument.ALWAYS_LIQUID;
        return List.of(
                instrument.instrument(),
                lowerCase(instrument.kind()),
                number(instrument.price()),
                instrument.multiplier(),
                Objects.toString(instrument.underlying(), ""),
                instrument.kind().isOption() ? number(instrument.strike()) : "",
                instrument.kind() == Kind.FUTURE ? number(instrument.contractMargin()) : "",
                thin ? instrument.liquidQuantity() : "",
                thin ? number(instrument.rates().addonRate()) : "",
                instrument.feed(),
                Objects.toString(instrument.expiry(), ""),
                unlessDefault(instrument.rates(), Rates::optionRate),
                unlessDefault(instrument.rates(), Rates::moveDown),
                unlessDefault(instrument.rates(), Rates::moveUp),
                Objects.toString(risk.riskClass(), ""),
                Objects.toString(risk.group(), ""),
                risk.offset() == null ? "" : number(risk.offset()),
                risk.spreadMargin() == null ? "" : number(risk.spreadMargin()),
                risk.settles() == null ? "" : lowerCase(risk.settles()),
                risk.interestRate() == null ? "" : number(risk.interestRate()));
    }

    private static Object unlessDefault(Rates rates, ToLongFunction<Rates> rate) {
        return rate.applyAsLong(rates) == rate.applyAsLong(Rates.DEFAULT) ? "" : number(rate.applyAsLong(rates));
    }

    private static List<?> cells(Scenarios scenarios) {
        return Stream.<Object>concat(
                        Stream.of(scenarios.instrument(), number(Objects.requireNonNull(scenarios.underlyingPrice()))),
                        scenarios.gains().stream().map(BenchCsvCommand::number))
                .toList();
    }

    private static BigDecimal number(long decimal) {
        return new BigDecimal(Decimals.format(decimal));
    }

    private static String lowerCase(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
