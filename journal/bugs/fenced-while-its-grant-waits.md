# A payment was fenced while its grant waited for a witness
