package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeCredentials;
import org.shortfall.model.Grant;
import org.shortfall.model.Role;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.wire.Request;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

class PermissionsTest {
    private static final Query<?> ATTEST = new Query.Attest("kim", "the others are lost");

    @Test
    void aNodeThatHasLongBeenOutOfTouchShowsAnotherHostOnlyItsStatus() {
        assertThat(allows(Grant.Knowledge.LAPSED, false, new Query.Status())).isTrue();
        assertThat(allows(Grant.Knowledge.LAPSED, false, ATTEST)).isFalse();
        assertThat(allows(Grant.Knowledge.LAPSED, false, new Query.Export())).isFalse();
    }

    @Test
    void theAdminTokenStillWorksFromTheNodesHostAndThroughAShortOutage() {
        assertThat(allows(Grant.Knowledge.LAPSED, true, ATTEST)).isTrue();
        assertThat(allows(Grant.Knowledge.BEHIND, false, ATTEST)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "The secret in each node's folder has every role", withExceptions = AssertionError.class)
    void theNodesSecretIsNotAnAdministrators(@TempDir Path path) {
        ClusterFolder folder = Provisioner.create(path, Topologies.local(2, Topologies.freeBasePort(), false));
        NodeCredentials credentials = folder.nodeCredentials();
        Access access = Access.of(credentials, _ -> new Grant(Set.of(), Grant.Knowledge.CURRENT))
                .withNodesOf(folder);

        assertThat(access.grantOf(credentials.nodeToken()).get().roles()).doesNotContain(Role.ADMIN);
    }

    private static boolean allows(Grant.Knowledge knowledge, boolean isFromThisHost, Query<?> query) {
        Access access = Access.of(NodeCredentials.of("secret"), _ -> new Grant(Set.of(), knowledge));
        return new Permissions(access.grantOf("secret"), isFromThisHost)
                        .refusalOf(new Request.Ask(1, Gate.STALE_OK, query))
                == null;
    }
}
