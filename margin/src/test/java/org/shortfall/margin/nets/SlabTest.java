package org.shortfall.margin.nets;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlabTest {
    private static final int ENTRIES = 20_000;
    private static final int WIDTH = 4;

    private final NetIndex index = new NetIndex();
    private final Slab slab = new Slab(index, (_, key) -> key);

    @Test
    void aSlabThatIsMostlyEmptyShrinksAndKeepsItsEntries() {
        for (int key = 1; key <= ENTRIES; key++) {
            int at = slab.append(key, Place.UNPAIRED, key % 7, WIDTH);
            slab.words()[at] = key;
        }
        long[] full = slab.words();
        slab.shrinkIfMostlyEmpty();
        assertThat(slab.words()).isSameAs(full);

        for (int key = 1; key <= ENTRIES; key++) {
            if (key % 100 != 0) {
                slab.vacate(index.get(key), WIDTH);
                index.remove(key);
            }
        }
        slab.closeHoles();
        slab.shrinkIfMostlyEmpty();

        assertThat(slab.words().length).isLessThan(ENTRIES * WIDTH / 10);
        for (int key = 100; key <= ENTRIES; key += 100) {
            assertThat(slab.words()[slab.indexOf(index.get(key))]).isEqualTo(key);
        }
    }
}
