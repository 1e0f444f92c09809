package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.margin.rules.Fixtures.price;
import static org.shortfall.margin.rules.Fixtures.shares;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.shortfall.margin.rules.Fixtures;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Rates;
import org.shortfall.model.Version;

class ExampleTest {
    private final Book book = new Book();
    private final List<String> names = new ArrayList<>();

    @Test
    void theExampleFilesGiveTheExpectedAnswers() throws IOException {
        book.activate(Version.CURRENT);
        for (List<String> row : rows("instruments")) {
            book.defineInstrument(id(row.get(0)), terms(row), price(row.get(2)));
        }
        for (List<String> row : rows("scenarios")) {
            int option = id(row.get(0));
            long stockMark = book.market()
                    .listing(book.market().listing(option).terms().underlying())
                    .mark();
            List<Long> gains = row.stream().skip(2).map(Fixtures::price).toList();
            book.setVectors(new int[] {option}, new RiskVector[] {new RiskVector.Supplied(gains, stockMark)});
        }
        for (List<String> row : rows("accounts")) {
            book.defineAccount(id(row.get(0)), Method.valueOf(row.get(1).toUpperCase(Locale.ROOT)));
            book.addCash(id(row.get(0)), Terms.USD, new BigDecimal(row.get(2)));
        }
        book.sweep((_, _) -> {}).finish();
        for (List<String> row : rows("positions")) {
            book.open(id(row.get(0)), id(row.get(1)), id(row.get(2)), shares(Long.parseLong(row.get(3))));
        }
        for (List<String> row : rows("fills")) {
            book.fill(
                    id(row.get(2)),
                    id(row.get(3)),
                    id(row.get(4)),
                    shares(Long.parseLong(row.get(5))),
                    price(row.get(6)));
        }
        for (List<String> row : rows("prices")) {
            book.setMark(id(row.get(0)), price(row.get(1)));
        }

        assertThat(rows("expected")).hasSize(7).allSatisfy(expected -> {
            int account = id(expected.getFirst());
            assertThat(columns(book.value(account))).isEqualTo(expected.subList(1, 5));
            assertThat(columns(Reference.value(book.holdings(account), book.market())))
                    .isEqualTo(expected.subList(1, 5));
        });
    }

    private Terms terms(List<String> row) {
        return new Terms(
                Kind.valueOf(row.get(1).toUpperCase(Locale.ROOT)),
                row.get(3).isEmpty() ? Multiplier.ONE : Multiplier.parse(row.get(3)),
                id(row.get(4)),
                price("0" + row.get(5)),
                price("0" + row.get(6)),
                Rates.DEFAULT,
                Instrument.ALWAYS_LIQUID,
                Terms.USD,
                0,
                null,
                row.get(7).isEmpty()
                        ? Terms.NO_EXPIRY
                        : (int) LocalDate.parse(row.get(7)).toEpochDay(),
                RiskProfile.NONE);
    }

    private static List<String> columns(Valuation valuation) {
        Margin margin = valuation.margin();
        return List.of(margin.equity(), margin.requirement(), margin.excess(), margin.shortfall()).stream()
                .map(BigDecimal::toPlainString)
                .toList();
    }

    private int id(String name) {
        if (!names.contains(name)) {
            names.add(name);
        }
        return names.indexOf(name);
    }

    private static List<List<String>> rows(String kind) throws IOException {
        return Files.readAllLines(Path.of("..", "example", kind + ".csv")).stream()
                .skip(1)
                .map(line -> List.of(line.split(",", -1)))
                .toList();
    }
}
