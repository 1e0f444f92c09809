package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.backoffice.firm.IssuedTokens;
import org.shortfall.model.ApiToken;
import org.shortfall.model.IssueToken;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Carried;

class ApiTokensTest {
    private static final IssueToken DESK = new IssueToken("desk", "ab".repeat(32), Set.of(Role.FILLS, Role.READ));
    private static final IssueToken FEED = new IssueToken("feed", "cd".repeat(32), Set.of(Role.PRICES));

    private final Rig rig = new Rig(2, 1);

    @Test
    void aDelayedIssueNeverUndoesARevocation() {
        assertThat(rig.apply(DESK, DESK, new RevokeToken("desk"), new RevokeToken("desk"), DESK)
                        .outcomes())
                .containsExactly(SAVED, DUPLICATE, SAVED, DUPLICATE, REFUSED);
        assertThat(rig.apply(new RevokeToken("feed"), FEED).outcomes()).containsExactly(SAVED, REFUSED);
        assertThat(rig.apply(new IssueToken("alias", DESK.hash(), DESK.roles())).outcomes())
                .containsExactly(REFUSED);
        assertThat(rig.ledger.rolesOf(DESK.hash())).isEmpty();
        assertThat(rig.ledger.rolesOf(FEED.hash())).isEmpty();
    }

    @Test
    void aNameThatTheDecidingShardHasLostAndIssuedAgainHasOnlyItsNewSecret() {
        IssueToken again = new IssueToken("desk", FEED.hash(), Set.of(Role.READ));
        rig.apply(new Carried(2, 1, 0, Version.CURRENT, List.of(DESK)));
        assertThat(rig.apply(again).outcomes()).containsExactly(REFUSED);
        rig.apply(new Carried(2, 2, 0, Version.CURRENT, List.of(again)));
        for (Rig each : List.of(rig, Rig.restored(rig.snapshot().chunks, 3, 2))) {
            assertThat(each.ledger.rolesOf(DESK.hash())).isEmpty();
            assertThat(each.ledger.rolesOf(again.hash())).containsExactly(Role.READ);
        }
    }

    @Test
    void tokensAndRevocationsSurviveASnapshot() {
        rig.apply(DESK, FEED, new RevokeToken("feed"), new RevokeToken("early"));
        Rig restored = Rig.restored(rig.snapshot().chunks, 3, 2);
        assertThat(restored.ledger.rolesOf(DESK.hash())).containsExactly(Role.READ, Role.FILLS);
        assertThat(restored.ledger.rolesOf(FEED.hash())).isEmpty();
        assertThat(restored.<List<ApiToken>>await(restored.ledger::apiTokens))
                .hasSize(3)
                .isEqualTo(rig.<List<ApiToken>>await(rig.ledger::apiTokens));
        assertThat(restored.snapshot().hash).isEqualTo(rig.snapshot().hash);
    }

    @Test
    void theStoredFormIsFixed() {
        IssuedTokens tokens = new IssuedTokens();
        tokens.issue(DESK);
        ByteWriter out = new ByteWriter();
        tokens.freeze().writer().accept(out, 0);
        assertThat(HexFormat.of().formatHex(out.toArray()))
                .isEqualTo("046465736b" + "0001" + "40" + "6162".repeat(32) + "0a726561642c66696c6c73");
    }
}
