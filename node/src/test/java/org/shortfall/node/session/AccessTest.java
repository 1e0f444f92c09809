package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.shortfall.node.session.FakeCluster.assertFails;
import static org.shortfall.node.session.FakeCluster.fill;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.cluster.Access;
import org.shortfall.model.Instrument;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Role;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

@Tag("network")
class AccessTest extends WithCluster {
    @Test
    void anUnknownTokenFailsAtOnce() {
        ShortfallClient client = cluster.open(cluster.options("guess").withTimeout(Duration.ofHours(1)));
        assertFails(client.submit(fill(1, first, 1)), Reason.FORBIDDEN, "unknown or revoked");
        assertFails(client.status(), Reason.FORBIDDEN, "unknown or revoked");
        assertThat(cluster.shard(1).saved()).isEmpty();
    }

    @Test
    void eachCallNeedsItsRoleAtThatMoment() {
        cluster.roles.put("desk", Set.of(Role.FILLS));
        ShortfallClient client = cluster.open(cluster.options("desk"));
        client.submit(fill(1, first, 1)).join();
        assertFails(client.read(first), Reason.FORBIDDEN, "role read");
        assertFails(client.submitAndRead(fill(2, first, 1)), Reason.FORBIDDEN, "role read");
        assertFails(client.submit(Instrument.stock("XYZ", 1)), Reason.FORBIDDEN, "role admin");
        assertFails(client.submit(new OpeningPosition(first, "", "XYZ", 1)), Reason.FORBIDDEN, "role admin");
        assertFails(client.publish("main", 1, true, 1, List.of()), Reason.FORBIDDEN, "role prices");

        cluster.roles.put("desk", Set.of(Role.READ));
        assertThat(client.read(first).join()).isPresent();
        assertFails(client.queryNode("a1", new Query.Attest("me", "why")), Reason.FORBIDDEN, "role admin");

        cluster.roles.remove("desk");
        assertFails(client.read(first), Reason.FORBIDDEN, "revoked");
        assertThat(cluster.shard(1).saved()).containsExactly(fill(1, first, 1));
    }

    @Test
    void theAdminTokenAloneHasEveryRole() {
        assertThat(Access.only("secret").grantOf("secret").get().refusalOf(Role.PRICES))
                .isNull();
        assertThat(Access.only("secret").grantOf("secre").get().roles()).isEmpty();
    }

    @Test
    void aNodeWhoseOwnCredentialsAreRefusedDoesNotBlameItsCallers() {
        ShortfallClient gateway = cluster.open(
                ClientOptions.ofNode(cluster.folder, cluster.folder.config().node("a1"))
                        .withTimeout(Duration.ofMillis(300)));

        Waits.await(() -> {
            Throwable failure = catchThrowable(gateway.submit(fill(1, second, 1))::join);
            assertThat(ShortfallException.is(Reason.UNAVAILABLE, failure))
                    .as("%s", failure)
                    .isTrue();
            return failure.getMessage().contains("other credentials");
        });
    }
}
