package org.shortfall.replica.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.ledger.StateDigest;
import org.shortfall.replica.peers.StateHashes.Verdict;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.FolderIdentity;
import org.shortfall.storage.StorageOptions;

/** Members 0 and 1 have one state at entry 100 and member 2 another. Every replay gives the same, and they share no earlier hash. */
class DisputesTest {
    private static final long DISPUTED = 100;

    @TempDir
    Path folder;

    private final List<Disputes> members = List.of(new Disputes(0), new Disputes(1), new Disputes(2));
    private boolean secondIsACopy;
    private long nowNs;

    @Test
    void twoThatHaveBothReplayedFromTheirOwnSnapshotsOutvoteTheThird() {
        begin();
        run(3, 30);

        assertThat(verdictOf(2)).isEqualTo(Verdict.DIVERGED);
    }

    @Test
    void theyGoOnIfTheThirdHasGone() {
        begin();
        run(2, 90);

        assertThat(List.of(verdictOf(0), verdictOf(1))).containsOnly(Verdict.TRUSTED);
    }

    @Test
    void aCopyAndItsSourceNeitherOutvoteTheThirdNorGoOnWithoutIt() {
        secondIsACopy = true;
        begin();
        run(3, 30);
        run(2, 90);

        assertThat(List.of(verdictOf(0), verdictOf(1), verdictOf(2))).containsOnly(Verdict.DISPUTED);
    }

    private void begin() {
        for (int member = 0; member < 3; member++) {
            replay(member);
        }
        run(3, 1);
    }

    /** The first so many members are up. */
    private void run(int up, int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowNs += TimeUnit.SECONDS.toNanos(1);
            for (int member = 0; member < up; member++) {
                Disputes own = members.get(member);
                if (own.review(nowNs, () -> true).isPresent()
                        && own.onBaseFound(OptionalLong.of(baseOf(member)), secondIsACopy && member == 1)) {
                    restart(own);
                    replay(member);
                }
                for (int peer = 0; peer < up; peer++) {
                    if (peer != member) {
                        members.get(peer).onReport(member, own.report(), nowNs);
                    }
                }
            }
        }
    }

    private void restart(Disputes member) {
        try (DataFolder files = DataFolder.open(
                FileDisk.open(folder), new FolderIdentity("test", 1, "a1"), StorageOptions.DEFAULTS, _ -> {})) {
            member.onStart(files.rewind());
        }
    }

    private void replay(int member) {
        StateHashes hashes = members.get(member).hashes();
        hashes.onLoading(baseOf(member));
        hashes.onOwnHash(baseOf(member), new StateDigest(0, OptionalLong.empty()));
        hashes.onOwnHash(DISPUTED, new StateDigest(member == 2 ? 2 : 1, OptionalLong.empty()));
    }

    private static long baseOf(int member) {
        return member == 2 ? 60 : 50;
    }

    private Verdict verdictOf(int member) {
        return members.get(member).hashes().verdict();
    }
}
