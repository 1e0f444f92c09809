package org.shortfall.client;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.ApiToken;
import org.shortfall.model.Input;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Outcome;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.TokenList;

/** Issues, lists and revokes API tokens, through a client that has the admin role. */
public record ApiTokens(ShortfallClient client) {
    /** The secret is kept nowhere, and can't be shown again. */
    public record Issued(String name, String secret) {
        @Override
        public String toString() {
            return "the API token " + name;
        }
    }

    /** Completes once every node that answers admits the token. */
    public CompletableFuture<Issued> issue(String name, Set<Role> roles) {
        String secret = IssueToken.newSecret();
        return spread(new IssueToken(name, IssueToken.hashOf(secret), roles)).thenApply(_ -> new Issued(name, secret));
    }

    /** Completes once every node that answers refuses the token, with the names of the nodes that did not answer. */
    public CompletableFuture<List<String>> revoke(String name) {
        RevokeToken revocation = new RevokeToken(name);
        return list().thenCompose(tokens -> {
            if (tokens.stream().noneMatch(token -> token.name().equals(name))) {
                throw new ShortfallException(ShortfallException.Reason.NOT_FOUND, "there is no token named " + name);
            }
            return spread(revocation);
        });
    }

    /** By name, revoked ones included. */
    public CompletableFuture<List<ApiToken>> list() {
        return client.queryEveryShard(new Query.Tokens(), Consistency.CONFIRMED).thenApply(seen -> merge(seen.value()));
    }

    private static List<ApiToken> merge(List<TokenList> shards) {
        Collection<List<ApiToken>> views = shards.stream()
                .flatMap(shard -> shard.tokens().stream())
                .collect(Collectors.groupingBy(ApiToken::name, TreeMap::new, Collectors.toList()))
                .values();
        return views.stream().map(each -> merge(each, shards.size())).toList();
    }

    private static ApiToken merge(List<ApiToken> views, int shards) {
        ApiToken first = views.getFirst();
        boolean agreed = views.size() == shards && views.stream().allMatch(view -> view.state() == first.state());
        return agreed ? first : new ApiToken(first.name(), first.roles(), ApiToken.State.PARTIAL);
    }

    /** Saves the change, and then waits for each node to apply it. Returns those that did not say so. */
    private CompletableFuture<List<String>> spread(Input change) {
        List<NodeConfig> nodes = client.cluster().nodes();
        return client.submit(change)
                .thenCompose(ack -> {
                    if (ack.outcome() == Outcome.REFUSED) {
                        throw new ShortfallException(ShortfallException.Reason.INVALID, String.valueOf(ack.reason()));
                    }
                    return Gathered.all(nodes.stream().map(this::unlessApplied).toList());
                })
                .thenApply(silent -> silent.stream().flatMap(List::stream).toList());
    }

    /** A read waits for this client's own inputs. A node that forbids it has applied this client's own revocation. */
    private CompletableFuture<List<String>> unlessApplied(NodeConfig node) {
        return client.queryNode(node.name(), new Query.Tokens()).handle((_, failure) -> {
            boolean applied = failure == null
                    || (failure.getCause() instanceof ShortfallException cause
                            && cause.reason() == ShortfallException.Reason.FORBIDDEN);
            return applied ? List.of() : List.of(node.name());
        });
    }
}
