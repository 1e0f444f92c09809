package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Input;
import org.shortfall.model.Method;
import org.shortfall.protocol.Records;

class ChangedAccountsTest {
    private final Rig rig = new Rig(2, 1);
    private long requests;

    @Test
    void aRestoredLedgerMissesNoChangeThatItCannotDate() {
        long defined = send(
                rig,
                Account.complete("A", Method.RULES, BigDecimal.ONE),
                Account.complete("B", Method.RULES, BigDecimal.ONE));
        long paid = send(rig, new CashMovement("bank", 1, "B", BigDecimal.TEN, "USD"));
        assertThat(changedAfter(rig, 0)).containsExactly("A", "B");
        assertThat(changedAfter(rig, defined)).containsExactly("B");
        assertThat(changedAfter(rig, paid)).isEmpty();

        Rig restored = Rig.restored(rig.snapshot().chunks, 3, 2);
        assertThat(changedAfter(restored, defined)).containsExactly("A", "B");
        assertThat(changedAfter(restored, paid)).isEmpty();
        send(restored, new CashMovement("bank", 2, "A", BigDecimal.TEN, "USD"));
        assertThat(changedAfter(restored, paid)).containsExactly("A");
    }

    private long send(Rig to, Input... inputs) {
        return to.apply(new Records(++requests, List.of(inputs))).tag().position();
    }

    private static List<String> changedAfter(Rig of, long position) {
        return Arrays.stream(of.ledger.changedAccounts().after(position, 0, 10, _ -> true))
                .mapToObj(of.ledger.names().accounts()::name)
                .toList();
    }
}
