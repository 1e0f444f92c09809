package org.shortfall.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShareTest {
    @Test
    void aShardHasItsShareOfAccountsAndFillsAndAllOfThePrices() {
        BookShape share = new BookShape(10, 1, false, true, 20);
        assertThat(share.instruments()).isEqualTo(1_200_000);
        assertThat(share.peak()).isEqualTo(new Load(200_000, 10_000_000, 25_000));
        WorkloadAccounts accounts = new WorkloadAccounts(share);
        assertThat(accounts.count()).isEqualTo(60_000);
        assertThat(accounts.size(WorkloadAccounts.LARGEST)).isEqualTo(300_000);
        assertThat(IntStream.range(0, accounts.count()).map(accounts::size).sum())
                .isCloseTo(4_500_000, withinPercentage(1));
    }

    @Test
    void refusesAShareThatTheLargestAccountWouldFill() {
        assertThatThrownBy(() -> new BookShape(1, 1, false, true, 16)).hasMessageContaining("--share");
    }
}
