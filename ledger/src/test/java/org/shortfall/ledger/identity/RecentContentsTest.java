package org.shortfall.ledger.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

class RecentContentsTest {
    private RecentContents contents = new RecentContents();
    private long nextPage;

    private static boolean differs(RecentContents window, int source, long sequence, int fingerprint) {
        return window.compare(source, sequence, fingerprint) == IdentityMatch.DIFFERENT;
    }

    /** The worst case: each fill opens a page. */
    private void scatter(int fills) {
        for (int i = 0; i < fills; i++) {
            contents.put(1, Long.SIZE * nextPage++, 0);
        }
    }

    @Test
    void aSlowSourcesFingerprintLastsTheStatedWindowHoweverOldItsPage() {
        for (int age :
                new int[] {0, RecentContents.PAGES / 2 - 1, RecentContents.PAGES / 2, RecentContents.PAGES - 1}) {
            contents = new RecentContents();
            contents.put(0, 1, 11);
            scatter(age);
            contents.put(0, 2, 22);
            scatter(RecentContents.PAGES / 2);

            assertThat(differs(contents, 0, 2, 23)).as("age %d", age).isTrue();
            assertThat(differs(contents, 0, 2, 22)).isFalse();
        }
    }

    /** The model is the rule itself: a queue of pages, and a page in its older half goes to the back when written. */
    @Test
    void itRemembersAndForgetsExactlyAsAPlainQueueOfPagesDoes() {
        record Page(int source, long number) {}
        Map<Page, Long> serials = new HashMap<>();
        Map<Page, Map<Long, Integer>> fingerprints = new HashMap<>();
        Random random = new Random(1);
        long latestSerial = 0;
        for (int step = 0; step < 200_000; step++) {
            // These sources share their place in the cache of latest pages.
            int source = 256 * random.nextInt(3);
            long sequence = random.nextInt(RecentContents.PAGES / 2) * 64L + random.nextInt(3) * 31L;
            Page page = new Page(source, sequence / 64);
            long age = latestSerial - serials.getOrDefault(page, (long) -RecentContents.PAGES);
            if (age >= RecentContents.PAGES) {
                fingerprints.remove(page);
            }
            Map<Long, Integer> known = fingerprints.computeIfAbsent(page, _ -> new HashMap<>());
            int fingerprint = known.getOrDefault(sequence, random.nextInt());
            assertThat(differs(contents, source, sequence, fingerprint)).isFalse();
            assertThat(differs(contents, source, sequence, ~fingerprint)).isEqualTo(known.containsKey(sequence));
            if (known.putIfAbsent(sequence, fingerprint) == null) {
                contents.put(source, sequence, fingerprint);
                if (age >= RecentContents.PAGES / 2) {
                    serials.put(page, ++latestSerial);
                }
            }
        }
    }

    @Test
    void aRestoredWindowForgetsAtTheSameMoment() {
        contents.put(0, 1, 11);
        scatter(RecentContents.PAGES - 1);
        Items items = contents.freeze();
        RecentContents restored = new RecentContents();
        for (int i = 0; i < items.count(); i++) {
            ByteWriter item = new ByteWriter();
            items.writer().accept(item, i);
            restored.restore(new ByteReader(item.toArray()));
        }

        for (RecentContents window : new RecentContents[] {contents, restored}) {
            assertThat(differs(window, 0, 1, 12)).isTrue();
            window.put(2, 0, 0);
            assertThat(differs(window, 0, 1, 12)).isFalse();
            assertThat(window.freeze().count()).isEqualTo(RecentContents.PAGES);
        }
    }
}
