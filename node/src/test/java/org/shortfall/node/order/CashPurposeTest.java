package org.shortfall.node.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CashMovement;

class CashPurposeTest {
    @ParameterizedTest
    @ValueSource(strings = {"Withdrawal", "fee"})
    void moneyThatIsPaidOutNeedsItsSign(String purpose) {
        Row row = Row.of("cash", "source", "bank", "sequence", 1, "account", "A", "purpose", purpose);

        assertThatThrownBy(() -> new RowFields(row.with("amount", 90), 1).input())
                .hasMessageContaining("does not set the sign");
        assertThat(new RowFields(row.with("amount", -90), 1).input()).isInstanceOf(CashMovement.class);
        assertThat(new RowFields(row.with("amount", 90, "side", "credit"), 1).input())
                .isInstanceOf(CashMovement.class);
    }
}
