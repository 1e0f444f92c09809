package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedMarginsTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.00", "-12.34", "9999999999999999.99", "-99999999999999999.99", "7"})
    void keepsEveryAmountExactlyThroughCopiesAndOverwrites(BigDecimal amount) {
        BigDecimal other = new BigDecimal("5.00");
        Margin first = new Margin(amount, other, true, false);
        Margin second = new Margin(other, amount, false, true);
        Margin plain = new Margin(other, other, false, false);
        PackedMargins margins = new PackedMargins(2, 1);
        margins.setNote(0, 0, Long.MIN_VALUE);
        margins.set(0, first);
        margins.set(1, second);
        margins.resize(3);
        PackedMargins copy = new PackedMargins(2, 0);
        copy.set(1, margins, 0);
        copy.set(0, margins, 1);
        margins.set(1, plain);

        assertThat(margins.get(0)).isEqualTo(first);
        assertThat(margins.note(0, 0)).isEqualTo(Long.MIN_VALUE);
        assertThat(margins.get(1)).isEqualTo(plain);
        assertThat(copy.get(0)).isEqualTo(second);
        assertThat(copy.get(1)).isEqualTo(first);
    }
}
