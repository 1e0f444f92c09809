package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GrantTest {
    @Test
    @ExpectedToFail(
            value = "A node that is cut off serves reads for 20 s to a token that may have been revoked",
            withExceptions = AssertionError.class)
    void aNodeThatMayHaveMissedARevocationRefusesReads() {
        Grant grant = new Grant(Set.of(Role.READ), Grant.Knowledge.BEHIND);

        assertThat(grant.refusalOf(Role.READ)).isNotNull();
    }
}
