package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cli.csv.Spelling.DecimalMark;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;

class NumbersTest {
    private final Numbers commas = new Numbers(null, ',');
    private final Numbers semicolons = new Numbers(null, ';');

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        -37.63       | -37.63
        +5           | 5
        .5           | 0.5
        0,125        | 0.125
        1,234.5      | 1234.5
        1.234,5      | 1234.5
        1,234,567    | 1234567
        1 234,50     | 1234.5
        1'234.50     | 1234.5
        12,34,567.5  | 1234567.5
        (1,234.50)   | -1234.5
        12.5-        | -12.5
        \u221212.5   | -12.5
        -$1,234.50   | -1234.5
        1E-08        | 0.00000001
        1,5E+02      | 150
        """)
    void spellingsOfANumber(String text, String plain) {
        assertThat(Decimals.format(semicolons.price("price", text))).isEqualTo(plain);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "NaN", "1.2.3", "12,34.5", "--5", "(5", "-5-", "5 6", "1E999999999", "0x10", "5%"})
    void whatIsNotANumberIsNamed(String text) {
        assertThatThrownBy(() -> commas.price("price", text))
                .isInstanceOf(InvalidInputException.class)
                .hasMessage("price '" + text + "' is not a number");
    }

    @Test
    void threeDigitsAfterAMarkAreNotGuessedAt() {
        assertThatThrownBy(() -> semicolons.price("price", "1.234")).hasMessageContaining("--decimal");
        assertThatThrownBy(() -> semicolons.whole("quantity", "1,000")).hasMessageContaining("--decimal");
        assertThatThrownBy(() -> commas.price("price", "1,234")).hasMessageContaining("--decimal");
        assertThat(commas.price("price", "1.234")).isEqualTo(123_400_000);
        assertThat(commas.whole("quantity", "1,234")).isEqualTo(1234);
        assertThat(new Numbers(DecimalMark.COMMA, ';').whole("quantity", "1.234"))
                .isEqualTo(1234);
    }

    @Test
    void oneFileHasOneDecimalMark() {
        semicolons.price("price", "1,5");
        assertThatThrownBy(() -> semicolons.price("price", "2.5")).hasMessageContaining("than '1,5' elsewhere");
    }

    @Test
    void wholeNumbersAreExact() {
        assertThat(commas.whole("sequence", "9223372036854775806")).isEqualTo(Long.MAX_VALUE - 1);
        assertThat(commas.whole("quantity", "500.00")).isEqualTo(500);
        assertThatThrownBy(() -> commas.whole("quantity", "1.5")).hasMessageContaining("not a whole number");
        assertThatThrownBy(() -> commas.whole("sequence", "1.23457E+11")).hasMessageContaining("lost digits");
        assertThatThrownBy(() -> commas.whole("sequence", "9223372036854775808"))
                .hasMessageContaining("too large");
    }

    @Test
    void ratesMayBePercentages() {
        assertThat(commas.rate("long_rate", "12.5 %")).isEqualTo(12_500_000);
    }
}
