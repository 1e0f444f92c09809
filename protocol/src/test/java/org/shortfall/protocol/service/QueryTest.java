package org.shortfall.protocol.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryTest {
    @Test
    void aQueryOfAnyKindKnowsTheTypeOfItsResult() {
        assertThat(new Query.Status().resultType()).isEqualTo(NodeStatus.class);
        assertThat(new Query.Export().resultType()).isEqualTo(Listing.class);
        assertThat(new Query.ForkFile(2, "snapshot", 0).resultType()).isEqualTo(byte[].class);
    }
}
