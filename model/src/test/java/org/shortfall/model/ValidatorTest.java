package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidatorTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "A\u00A0B",
                "A\u202FB",
                "A\u3000B",
                "A\u200BB",
                "A\u200DB",
                "A\u00ADB",
                "\u200EAB",
                "AB\u2060",
                "A\u2011B",
                "A\uFE0FB",
                "A\u034FB",
                "A\u3164B",
                "A\u115FB",
                "A\uFFA0B",
                "A\uDB40\uDD00B",
                "A\u2800B",
                "A\u180BB",
                "A\u17B4B",
                "A\u2013\u200DB",
                "\u0410CME",
                "FUND \u039FNE",
                "\u0424\u043E\u043Dg",
                "Mu\u0308ller"
            })
    void aNameThatWouldLookLikeAnotherIsRefused(String name) {
        assertThatThrownBy(() -> Validator.name("account", name)).hasMessageContaining("would look like another name");
        assertThat(Validator.name("reason", name)).isEqualTo(name);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "OAK   270319P00075000",
                "M\u00FCller \u2013 II",
                "\u845B\uDB40\uDD00\u57CE",
                "\u0424\u043E\u043D\u0434 II",
                "\u0394HEDGE",
                "\u5C71\u7530\u3000\u592A\u90CE",
                "\u0645\u06CC\u200C\u0631"
            })
    void aNameInAnyScriptIsKept(String name) {
        assertThat(Validator.name("account", name)).isEqualTo(name);
    }
}
