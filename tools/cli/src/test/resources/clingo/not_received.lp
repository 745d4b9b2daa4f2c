received(P, N, T) :- dispatch(P, _, N, T), scan(P, N, U, _, _, _, _), T < U, U <= T + 12 * hour.
#show row(P, N, T) : dispatch(P, _, N, T), not received(P, N, T), T + 12 * hour <= through.
