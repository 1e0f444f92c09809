package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

class PackedValuationsTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.00", "-12.34", "9999999999999999.99", "-99999999999999999.99", "7"})
    void keepsEveryAmountExactly(BigDecimal amount) {
        Tag tag = new Tag(1, 20, 3);
        BigDecimal other = new BigDecimal("5.00");
        List<Valuation> values = List.of(
                new Valuation("A", new Margin(amount, other, true, false), 5, tag),
                new Valuation("B", new Margin(other, amount, false, true), Long.MIN_VALUE, tag));

        assertThat(PackedValuations.of(tag, values)).isEqualTo(values);
    }
}
