package org.shortfall.replica.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.shortfall.model.Version;

class MemberVersionsTest {
    private final MemberVersions upgraded = new MemberVersions(0, Version.V2, Version.V1);

    @Test
    void aVersionIsSharedOnlyOnceAllThreeHaveIt() {
        upgraded.onReport(1, reportOf(Version.V2));
        assertThat(upgraded.shared()).isEqualTo(Version.V1);

        upgraded.onReport(2, reportOf(Version.V1));
        assertThat(upgraded.shared()).isEqualTo(Version.V1);

        upgraded.onReport(2, reportOf(Version.V2));
        assertThat(upgraded.shared()).isEqualTo(Version.V2);
    }

    @Test
    void peersOfALaterReleaseWaitForThisOne() {
        upgraded.onReport(1, MemberVersions.numberIn(new byte[] {99}));
        upgraded.onReport(2, MemberVersions.numberIn(new byte[] {99}));

        assertThat(upgraded.shared()).isEqualTo(Version.V2);
    }

    @Test
    void theDecidingShardTakesAVersionAfterAllOthersUnlessItIsNew() {
        upgraded.awaitOtherShards();
        upgraded.onReport(1, reportOf(Version.V2));
        upgraded.onReport(2, reportOf(Version.V2));
        assertThat(upgraded.due(false)).isEqualTo(Version.V1);
        assertThat(upgraded.due(true)).isEqualTo(Version.V2);

        upgraded.onOtherShards(Version.V3);
        assertThat(upgraded.due(false)).isEqualTo(Version.V2);
    }

    @Test
    void noShardTakesAVersionThatANodeOfAnotherShardLacks() {
        upgraded.onOtherNodes(Version.V1);
        upgraded.onReport(1, reportOf(Version.V2));
        upgraded.onReport(2, reportOf(Version.V2));
        assertThat(upgraded.due(false)).isEqualTo(Version.V1);

        upgraded.onOtherNodes(Version.V2);
        assertThat(upgraded.due(false)).isEqualTo(Version.V2);
    }

    private static long reportOf(Version version) {
        return MemberVersions.numberIn(new MemberVersions(0, version, Version.V1).report());
    }
}
