package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Texts;

class NumbersByBytesTest {
    /** The names differ only in their length or in one letter, wherever that falls in a word. The dictionary fills up. */
    @Test
    void aNameHasTheSameNumberAsBytesAndAsAString() {
        Random random = new Random(3);
        Dictionary dictionary = new Dictionary(700);
        Texts names = new Texts(0);
        for (int row = 0; row < 30_000; row++) {
            char[] letters = "A".repeat(1 + random.nextInt(30)).toCharArray();
            letters[random.nextInt(letters.length)] = "ABé".charAt(random.nextInt(3));
            String name = new String(letters);
            names.add(name);
            if (row % 10_000 == 0) {
                dictionary.follow(row);
            }
            dictionary.expect(NameSpace.INSTRUMENT, names, row, row + 1);
            assertThat(dictionary.instrumentRef(names, row)).isEqualTo(dictionary.ref(NameSpace.INSTRUMENT, name));
            assertThat(dictionary.name(NameSpace.ACCOUNT, dictionary.accountNumber(names, row)))
                    .isEqualTo(name);
        }
    }
}
