handled(I, T) :- seen(I, T).
handled(I, T) :- packed(I, _, _, T).
left(I, T, E) :- packed(I, _, _, T), E = #min { V : handled(I, V), T < V }.
sighted(I, T) :- seen(I, T).
sighted(I, T) :- carried(I, T).
carried(I, U) :- packed(I, C, _, T), left(I, T, E), sighted(C, U), T < U, U <= T + 7 * day, U < E.
expected(P, T) :- under_way(P, _, T).
expected(P, T) :- carried(P, T).
sighted_again(P, T) :- expected(P, T), sighted(P, U), T < U, U <= T + day.
#show row(P, T) : expected(P, T), not sighted_again(P, T), T + day <= through.
