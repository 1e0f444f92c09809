package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.SessionDeclarations.Declaration;

class ZoneOffsetsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "America/New_York",
                "America/Santiago",
                "Australia/Lord_Howe",
                "Africa/Casablanca",
                "Asia/Tokyo",
                "UTC",
                "GMT+3",
                "-05:00"
            })
    void theyAgreeWithTheJdkAtEveryHalfHourOfAYear(String name) {
        ZoneOffsets offsets = JdkZones.offsetsOf(name);
        ZoneId zone = ZoneId.of(name);
        for (LocalDateTime local = LocalDateTime.of(2027, 1, 1, 0, 0);
                local.getYear() == 2027;
                local = local.plusMinutes(30)) {
            assertThat(offsets.toUnixSeconds(local))
                    .isEqualTo(local.atZone(zone).toEpochSecond());
            Instant time = local.toInstant(ZoneOffset.UTC);
            assertThat(offsets.dateAt(time)).isEqualTo(LocalDate.ofInstant(time, zone));
        }
    }

    @Test
    void offsetsThatDoNotFitTheirChangesAreRefused() {
        assertThatThrownBy(() -> new ZoneOffsets("X", "", List.of(2L, 1L), List.of(0, 1, 0)))
                .hasMessageContaining("in order");
        assertThatThrownBy(() -> new ZoneOffsets("X", "", List.of(), List.of(100_000)))
                .hasMessageContaining("an offset of X");
    }

    @Test
    void aNodeOnAnOlderJdkKeepsTheLaterOffsetsThatItsShardHas() {
        SessionDeclarations older = declared("2026a", -28_800);
        SessionDeclarations later = declared("2026b", -25_200);

        assertThat(older.withLaterOffsetsOf(later)).isEqualTo(later);
        assertThat(later.withLaterOffsetsOf(older)).isEqualTo(later);
    }

    @Test
    void offsetsWaitForVersion8() {
        SessionDeclarations sessions = declared("2026a", -28_800);

        assertThat(VersionedInputs.neededBy(sessions)).isEqualTo(Version.V8);
        assertThat(Version.V7.has(VersionedInputs.neededBy(sessions.asIn(Version.V7))))
                .isTrue();
    }

    private static SessionDeclarations declared(String release, int offset) {
        return new SessionDeclarations(List.of(
                new Declaration("drop", "V", "main", "Mon-Fri 06:30-13:00 America/Vancouver", List.of(), List.of())
                        .withOffsets(new ZoneOffsets("America/Vancouver", release, List.of(), List.of(offset)))));
    }
}
