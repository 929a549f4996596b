# A miscompiled flag silenced nodes
