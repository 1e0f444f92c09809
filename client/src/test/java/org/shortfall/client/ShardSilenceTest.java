package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardSilenceTest {
    private final ShardSilence silence = new ShardSilence(1_000);

    @Test
    void aShardIsWaitedForOnceAndAgainAsSoonAsItAnswers() {
        assertThat(silence.ask(0)).isTrue();
        assertThat(silence.hasLasted(999)).isFalse();
        assertThat(silence.hasLasted(1_020)).isTrue();
        assertThat(LongStream.range(1_020, 6_020).filter(silence::ask)).hasSize(50);
        assertThat(silence.hasLasted(6_020)).isTrue();
        silence.answered();
        assertThat(silence.hasLasted(6_021)).isFalse();
    }

    @Test
    void soItIsAfterAPauseInTheQuestions() {
        assertThat(silence.ask(0)).isTrue();
        assertThat(silence.hasLasted(5_000)).isFalse();
        assertThat(silence.ask(5_000)).isTrue();
        assertThat(silence.hasLasted(5_001)).isFalse();
    }
}
