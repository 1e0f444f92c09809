package org.shortfall.ledger.identity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

class RecentContentsTest {
    private RecentContents contents = new RecentContents();
    private long nextPage;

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
            scatter(Identities.LEAST_CONFLICT_WINDOW);

            assertThat(contents.differs(0, 2, 23)).as("age %d", age).isTrue();
            assertThat(contents.differs(0, 2, 22)).isFalse();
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
            assertThat(window.differs(0, 1, 12)).isTrue();
            window.put(2, 0, 0);
            assertThat(window.differs(0, 1, 12)).isFalse();
            assertThat(window.freeze().count()).isEqualTo(RecentContents.PAGES);
        }
    }
}
