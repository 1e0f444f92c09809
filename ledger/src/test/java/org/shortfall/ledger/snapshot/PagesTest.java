package org.shortfall.ledger.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagesTest {
    private static final int PAGES = 8;

    private record Copy(Pages pages, List<Long> values) {}

    @Test
    void everyCopyAndLoanKeepsItsMomentWhilePagesAreUsedAgain() {
        Random random = new Random(1);
        Pages pages = new Pages(2);
        List<Long> values = new ArrayList<>(Collections.nCopies(2 * PAGES, 0L));
        List<Copy> kept = new ArrayList<>(List.of(new Copy(pages, values)));
        List<Copy> lent = new ArrayList<>();
        for (long step = 1; step <= 5_000; step++) {
            int choice = random.nextInt(100);
            if (choice == 0) {
                kept.add(new Copy(pages.copy(), List.copyOf(values)));
            } else if (choice < 10) {
                lent.add(new Copy(pages.lend(), List.copyOf(values)));
            } else if (choice < 30 && !lent.isEmpty()) {
                check(lent.remove(random.nextInt(lent.size())));
                pages.endLoan();
            } else {
                int at = random.nextInt(values.size());
                pages.write(at / 2)[at % 2] = step;
                values.set(at, step);
            }
        }
        kept.forEach(PagesTest::check);
        lent.forEach(PagesTest::check);
    }

    private static void check(Copy copy) {
        assertThat(IntStream.range(0, 2 * PAGES).mapToObj(at -> copy.pages.read(at / 2)[at % 2]))
                .isEqualTo(copy.values);
    }

    @Test
    void theCopiesOfOneBusySnapshotAreNotKept() {
        Pages pages = new Pages(2);
        Set<Object> first = new HashSet<>();
        IntStream.range(0, PAGES).forEach(page -> first.add(pages.write(page)));
        pages.lend();
        pages.endLoan();

        for (int busy = 0; busy < 2; busy++) {
            pages.lend();
            assertThat(IntStream.range(0, PAGES).mapToObj(pages::write)).noneMatch(first::contains);
            pages.endLoan();
        }
    }

    @Test
    void snapshotAfterSnapshotMakesNoNewPages() {
        Pages pages = new Pages(2);
        Set<Object> seen = new HashSet<>();
        for (int snapshot = 0; snapshot < 10; snapshot++) {
            pages.lend();
            IntStream.range(0, PAGES).forEach(page -> seen.add(pages.write(page)));
            pages.endLoan();
        }
        assertThat(seen).hasSize(2 * PAGES);
    }
}
