package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;

class InputClientsTest {
    @Test
    @ExpectedToFail(
            value = "Long calls share one client, so one can time out behind a longer one",
            withExceptions = AssertionError.class)
    void aLongCallDoesNotQueueBehindAnother() {
        try (InputClients clients = new InputClients(idleClient(), idleClient())) {
            ShortfallClient ofFirst = clients.forCall(fills("history", 20_000));
            ShortfallClient ofSecond = clients.forCall(fills("venue", 9_000));

            assertThat(ofSecond)
                    .withFailMessage("both calls are in one client's queue")
                    .isNotSameAs(ofFirst);
        }
    }

    private static List<Input> fills(String source, int count) {
        return IntStream.rangeClosed(1, count)
                .<Input>mapToObj(i -> new Fill(source, i, "A", "", "X", 1, 1, 1))
                .toList();
    }

    private static ShortfallClient idleClient() {
        return (ShortfallClient) Proxy.newProxyInstance(
                ShortfallClient.class.getClassLoader(), new Class<?>[] {ShortfallClient.class}, (_, _, _) -> null);
    }
}
