package mutants

func init() {
	const agent = "agent"
	table = append(table, []mutant{
		{"agent", "a caller's session has the principal that the caller names", catcher{agent, "TestEveryCallerIsTheAgentsPrincipal"}, skip("agent-principal")},
		{"agent", "any user is admitted", catcher{agent, "TestUserWhoIsNotNamedIsRefused"}, edit("agent-admit", "!slices.Contains(l.users, owner)", "false")},
		{"agent", "a socket that has been closed is taken for root's", catcher{agent, "TestOwnerOfASocket"}, edit("agent-ownerOf", " || info.Inode == 0", "")},
	}...)
}
