package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.ApiToken;
import org.shortfall.model.IssueToken;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** The API tokens that were ever issued or revoked. Only hashes are kept. */
public final class IssuedTokens implements Section {
    static final int MOST_NAMES = 10_000;

    /** {@code issue} is null if the revocation came first. */
    private record Entry(String name, @Nullable IssueToken issue, boolean revoked) {
        List<Role> roles() {
            return issue == null ? List.of() : List.copyOf(issue.roles());
        }
    }

    private final Map<String, Entry> byName = new ConcurrentSkipListMap<>();
    private final Map<String, Entry> byHash = new ConcurrentHashMap<>();

    /** Safe on any thread. None if the token is unknown or revoked. */
    public Set<Role> rolesOf(String hash) {
        Entry entry = byHash.get(hash);
        return entry == null || entry.revoked || entry.issue == null ? Set.of() : entry.issue.roles();
    }

    /** Safe on any thread. Null if the token is unknown. */
    public @Nullable IssueToken issueOf(String hash) {
        Entry entry = byHash.get(hash);
        return entry == null ? null : entry.issue;
    }

    /** Safe on any thread. */
    public boolean isRevoked(String hash) {
        Entry entry = byHash.get(hash);
        if (entry == null) {
            entry = byName.get(RevokeToken.ofAdminToken(hash).name());
        }
        return entry != null && entry.revoked;
    }

    public Verdict issue(IssueToken issue) {
        Entry known = byName.get(issue.name());
        if (known != null && !known.revoked && issue.equals(known.issue)) {
            return Verdict.DUPLICATE;
        }
        if (known != null) {
            return Verdict.refused("the name " + issue.name() + " has been used for a token before: choose another");
        }
        if (byHash.containsKey(issue.hash())) {
            return Verdict.refused("this secret has been issued before, under another name");
        }
        return put(new Entry(issue.name(), issue, false));
    }

    /** The deciding shard gives a name to a second secret only if a recovery has lost the first, and has thereby ended it. */
    public Verdict takeCarried(IssueToken issue) {
        Entry known = byName.get(issue.name());
        if (known != null && known.issue != null && !byHash.containsKey(issue.hash())) {
            byHash.remove(known.issue.hash());
            return put(new Entry(issue.name(), issue, false));
        }
        return issue(issue);
    }

    public Verdict revoke(RevokeToken revoke) {
        Entry known = byName.get(revoke.name());
        if (known != null && known.revoked) {
            return Verdict.DUPLICATE;
        }
        return put(new Entry(revoke.name(), known == null ? null : known.issue, true));
    }

    void revokeAll() {
        List.copyOf(byName.keySet()).forEach(name -> revoke(new RevokeToken(name)));
    }

    public List<ApiToken> list() {
        return byName.values().stream()
                .map(entry -> new ApiToken(
                        entry.name,
                        entry.roles(),
                        entry.revoked ? ApiToken.State.REVOKED : ApiToken.State.ACTIVE,
                        entry.issue == null ? null : entry.issue.scope()))
                .toList();
    }

    private Verdict put(Entry entry) {
        if (byName.size() == MOST_NAMES && !byName.containsKey(entry.name)) {
            return Verdict.refused("a cluster can have at most " + MOST_NAMES + " tokens, revoked ones included");
        }
        byName.put(entry.name, entry);
        if (entry.issue != null) {
            byHash.put(entry.issue.hash(), entry);
        }
        return Verdict.SAVED;
    }

    @Override
    public Items freeze() {
        return Items.of(new ArrayList<>(byName.values()), (entry, out) -> {
            out.string(entry.name).bool(entry.revoked).bool(entry.issue != null);
            if (entry.issue != null) {
                out.string(entry.issue.hash())
                        .string(entry.roles().stream().map(Role::label).collect(Collectors.joining(",")));
                if (entry.issue.scope() != null) {
                    out.bytes(Smile.encode(entry.issue.scope()));
                }
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        String name = item.string();
        boolean revoked = item.bool();
        IssueToken issue = item.bool()
                ? new IssueToken(
                        name,
                        item.string(),
                        roles(item.string()),
                        item.remaining() == 0 ? null : Smile.decode(item.bytes(), Scope.class))
                : null;
        var _ = put(new Entry(name, issue, revoked));
    }

    private static Set<Role> roles(String labels) {
        return Stream.of(labels.split(",", -1)).map(Role::named).collect(Collectors.toSet());
    }
}
