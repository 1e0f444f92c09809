package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Inputs;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Records;
import org.shortfall.storage.Backup;
import org.shortfall.storage.StorageOptions;
import org.shortfall.storage.identities.IdentityStore;

/** A batch that throws names a marker, and a folder with that marker leaves out that batch alone. */
class SkipTest {
    private static final Body OPENING = new Records(1, List.of(stock("ACME", 10), account("A", 100)));
    private static final Body FILLS = Inputs.fills(List.of(fill(7, "A", "ACME", 1, 9), fill(8, "A", "ACME", 1, 9)));

    @Test
    void theMarkerThatAFailureNamesSkipsItsBatch(@TempDir Path data, @TempDir Path backup) throws IOException {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            List.of(OPENING, FILLS, new Records(2, List.of(cash(9, "A", 5, "USD"))))
                    .forEach(files::commit);
        }
        String message = failureOfFirstTrade().getMessage();
        assertThat(message).contains("after position 2", "StackOverflowError", "number 7 of source");
        String marker = message.substring(message.indexOf("skip-"));

        Files.createFile(data.resolve("skip-2-00000000"));
        Files.createFile(data.resolve(marker.replace("skip-2", "skip-0")));
        assertEquity(data, "107");

        Files.createFile(data.resolve(marker));
        assertEquity(data, "105");
        Backup.copy(data, backup, copy -> copy);
        assertEquity(backup, "105");
        assertThat(Audit.of(data, null)
                        .recompute()
                        .accounts()
                        .getFirst()
                        .margin()
                        .reasons())
                .hasSize(2)
                .allMatch(reason -> reason.detail().contains("skipped"));
    }

    private static Throwable failureOfFirstTrade() {
        Effects buggy = (Effects) Proxy.newProxyInstance(
                Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, method, _) -> {
                    if (method.getName().equals("trade")) {
                        throw new StackOverflowError();
                    }
                    return method.getReturnType() == boolean.class ? true : null;
                });
        ShardState state = new ShardState(1, buggy, IdentityStore.temporary());
        return catchThrowable(() -> List.of(new Activation(Version.CURRENT), OPENING, FILLS)
                .forEach(body -> state.apply(ByteBuffer.wrap(body.encode()))));
    }

    private static void assertEquity(Path folder, String equity) {
        Census census = Audit.of(folder, null).recompute();
        assertThat(census.tag().position()).isEqualTo(5);
        assertThat(census.accounts().getFirst().margin().equity()).isEqualByComparingTo(equity);
    }
}
