#show row(P, D, T) : under_way(P, D, T), not seen_again(P, T), T + day <= through.
