package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ApiTokens;
import org.shortfall.cluster.NodeCredentials;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.model.Times;

/** The calls that issue, list and revoke API tokens. */
record TokenEndpoints(ApiTokens tokens, NodeCredentials credentials) {
    List<HttpRoute> routes() {
        return List.of(
                // The list is confirmed with each shard's leader, so it covers any read token.
                new HttpRoute(
                        HttpMethod.GET,
                        HttpRoute.split("/v1/tokens"),
                        Role.ADMIN,
                        Set.of("after"),
                        false,
                        _ -> tokens.list().thenApply(all -> HttpReply.ok(Json.object("tokens", all)))),
                admin(HttpMethod.POST, "/v1/tokens", this::issue),
                admin(HttpMethod.DELETE, "/v1/tokens/{name}", this::revoke));
    }

    private static HttpRoute admin(HttpMethod method, String path, HttpRoute.Endpoint endpoint) {
        return new HttpRoute(method, HttpRoute.split(path), Role.ADMIN, Set.of(), false, endpoint);
    }

    private CompletableFuture<HttpReply> issue(HttpCall call) {
        Set<Role> roles = EnumSet.noneOf(Role.class);
        JsonBody.Reading<?> readRoles = body -> roles.addAll(rolesIn(body));
        List<String> sources = new ArrayList<>();
        List<String> feeds = new ArrayList<>();
        JsonBody.Reading<?> readSources = body -> sources.addAll(body.strings());
        JsonBody.Reading<?> readFeeds = body -> feeds.addAll(body.strings());
        AtomicReference<@Nullable List<String>> accounts = new AtomicReference<>();
        JsonBody.Reading<?> readAccounts = body -> accounts.compareAndSet(null, body.strings());
        JsonRow request = JsonBody.read(
                call,
                body -> body.object(
                        List.of("name", "roles", "sources", "feeds", "accounts", "expires"),
                        Map.of(
                                "roles",
                                readRoles,
                                "sources",
                                readSources,
                                "feeds",
                                readFeeds,
                                "accounts",
                                readAccounts)));
        Instant expires = request.has("expires") ? Times.toInstant(request.timeNs("expires")) : null;
        return tokens.issue(request.name("name"), roles, new Scope(sources, feeds, accounts.get()), expires)
                .thenApply(HttpReply::ok);
    }

    private static List<Role> rolesIn(JsonBody body) throws IOException {
        return body.strings().stream().map(Role::named).toList();
    }

    private CompletableFuture<HttpReply> revoke(HttpCall call) {
        String name = call.named("name");
        return (name.equals(RevokeToken.ADMIN_TOKEN) ? tokens.revokeAdminToken(credentials) : tokens.revoke(name))
                .thenApply(
                        silent -> HttpReply.ok(Json.object("status", "revoked").with("unconfirmed_nodes", silent)));
    }
}
